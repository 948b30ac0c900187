# What jobs delete and replace

## Problem

`--reuse --overwrite` deletes the files that a task no longer writes. The rule for "an earlier run of this task" had been widened four times
([N351, N640, N660, N602](bugs/n354-output-links-and-stale-files.md)), until it took any job that looked related. A model tester of jobs then lost data in four ways (N776 to N779):
through a later job, another step, an identical row, and a revoked grant. Each widening had answered a duplicate with a deletion, where a failure would have done.

## The rule

Two questions are now separate. `isReplaced` needs a proof, and deletes. `isStale` takes what is left, and fails the job with the names.

A proof needs an order of the two jobs:

| Order | Objection |
| --- | --- |
| Submission times | Two gateways' clocks, and a queued job pins its inputs long after its submission. |
| Snapshot indexes | A tombstone lacks them, a restore lowers them, and a retry has those of its first job. |
| Refuse a second job on a prefix | Needs a lock for each prefix, and refuses batches that share one. |
| **The chain of `--reuse` and `job retry`** | Chosen. A job can name only one that has ended, so the chain is a causal order without a clock. |

Files are deleted only along that order, so those of a task's last runs always stay. Two overlapping jobs each delete their parent's files, and at least one then fails on the other's.
A script that passes one ID to every run, and whose file names change, now fails where it had its siblings' files deleted.

A reused result also replaces an ancestor's file. It has either passed through that ancestor, and then lists the file, or comes from a later run. Without this, a job that was cancelled
after some tasks could be finished only by deleting their earlier files by hand, since a cancelled job now deletes nothing.

| Condition | Without it |
| --- | --- |
| The task's key has the row's occurrence | One of five identical rows deleted the files of the others (N778). |
| `IsSameAnalysis`: commands, variables, assets, images, join | A step that named another in `--reuse` deleted its files (N777), and so did a reducer with another `--env` (E48). An edited command cannot be told from another step, so its old files are named. |
| The record and the owner's rights are read before each 1,000 files, and the cached map before each file | N779 |
| A reducer's job has all inputs of the writer | A run over one sample deleted the others' files of a reducer that writes one for each sample. Found by reading. |
| A removed job's rows and reducers are not covered | A provenance has neither the occurrence nor the inputs. |

The chain is cut, for stale files of the same task only, where a job has other maps than its parent and no `--overwrite`. That is another step, whose user has not asked to replace anything.
A connected job with the same maps counts across such a cut ([N903](bugs/n903-failed-edit-hid-earlier-files.md)).

**Cost.** Every job with `--reuse` and `--publish` now lists its prefix after each stage, and reads the record of each key that it has not written. Before, only those with `--overwrite` or a table did.
I have not timed that on a prefix with millions of other keys.

`TestChainsOfReuseJobsMatchAModelOfTheirFiles` runs 48 seeded steps of overlapping, cancelled, failed, edited, shortened and removed jobs, and compares each file and each error with the rule.

## Every path that deletes or replaces

| Path | Object | Relies on | Test |
| --- | --- | --- | --- |
| A link with `--overwrite` | The key's current version | The flag. The key is reserved before the cancellation is read, and a key of the job itself is refused. | `TestCancelledJobHasOnlyItsSucceededTasksFiles`, `reservations_test.go` |
| A link of a retry | A predecessor's file | The same snapshot, phase and input; no `is_shared`; the blob's ID as the condition. Retries that publish never overlap. | `TestRetryReplacesOnlyTheFilesOfItsPredecessors` |
| A link with `--reuse` alone | A file of the same input and submitter | Equal size and checksum, and the blob's ID. Tags are kept. | `TestTaskThatIsNotReusedMayRepeatItsFiles` |
| `deleteReplacedFile` | An ancestor's or a predecessor's file | The rule above, the blob's ID, and the scheduler's epoch | `republication_test.go`, `reuse_model_test.go` |
| `putOutput` | Whatever has the stdout's key | The job's ID in the key. **Doubtful, and wrong:** it ignored reservations, and replaced the job's own named file ([N896](bugs/n896-stdout-on-a-reserved-key.md)). | `TestOutputWaitsForTheReservationOfItsKey`, `TestPublishedFileWithTheKeyOfAStdoutFailsItsTask` |
| `Discard`, `DeleteStagedFile` | A staged file | No committed result names its random ID, or it has been copied | `discarded_files_test.go` |
| `deleteIntermediates`, `SweepIntermediates` | Hidden outputs | A record that says that the job has ended. A job without a record is left alone. They can be computed again. | `pipeline_test.go` |
| `EvictIntermediates`, `ReclaimSpace` | Hidden outputs, then failure logs | An ended job, and a full quota or cluster. Logs cannot be computed again; docs/jobs.md states that. | `free_space_test.go`, `failure_logs_test.go` |
| `releasePins` | Versions that only the snapshot retains | The job has succeeded, was removed, or ended 7 days ago, and `pins_expired` was committed against every retry | `records_test.go` |
| `ReleaseAbandonedSnapshots` | The same | A rejected record or a new revision fences the submission first. A queued job's images count as its snapshot. | `TestQueuedJobPinsItsImagesAtItsSubmission` |
| `job rm`, `job-retention` | Results and logs, never a final output | The request or the setting, and a compare-and-swap of the record | `TestExpiryRemovesEndedJobsAndKeepsTheirOutputs` |
| `ExpireAssets` | Files below `assets/SHA256/` in the user's own bucket | The setting, an age of at least 7 days, no provenance, no job of the owner that names the directory, and the blob's ID | `list_test.go` |
| `startQueuedJob`, `table.DeleteKey`, `table.SweepKeys` | A specification or a table's key | The start has been committed, or the snapshot pins the table | `queue_test.go`; none for `SweepKeys` |

One doubt remains, untested. `ExpireAssets` considers only the owner's assets. A queued job of another user, or one that names an uploaded asset as an INPUT, pins nothing until it starts, and then finds it deleted.
