# Every wait of the scheduler and the publisher

N360 and N361 were two retry loops whose transient error could last for ever. Both went with the [redesign of publication](file-reservations.md). This is the audit of all others.
A wait passes if it has a bound or a `waiting` reason, and if a cancel ends it.

A cancelled job still has to write a result for each task and its final record. So a cancel cannot end a wait for the metadata itself, and `job cancel` fails with 503 in such an outage.

| Wait | Bound or reason | At a cancel | Changed |
| --- | --- | --- | --- |
| `retryTransient` around requests to shards: the commit of a batch, the fence, the counts, the checkpoint, the final record, the usage, the rights, the reads of keys, and the reservation, link and release of files | The status shows the last error | Ends with the outage | Only the commit had a reason, and none showed once all tasks had rows |
| A result whose files' keys are locked, held by a snapshot, or beyond a shard's or the job's bound on reservations | Names the key. The others' locks last three commits, or until a takeover. | Fails as `Cancelled` | Was a loop over claims inside the batch, with neither |
| A result whose files wait for a backup | Has a reason, and ends within a minute | Fails as `Cancelled` | |
| A result whose quota other writes have reserved | Names the quota. It leaves its batch, which then frees its own share. | Fails as `Cancelled` | N360 |
| The link of a committed result | Has no condition and needs no space | Completes, under locks from before the cancel | N361 |
| The copy of a file of version 3 | Fails the job without space. Otherwise the status says that a scheduler is taking over. | Fails the job | Had neither |
| The copy of a retried job's `--init` files | Runs the command instead if there is no space | Ends | Had neither |
| A result whose stdout key has a staged write | Has a reason | Fails as `Cancelled` | Had neither |
| A result whose output or staged file was lost before the commit | 8 attempts, with a backoff | Fails as `Cancelled` | Had no bound; see below |
| The deletion of replaced files | As `retryTransient` | Completes. Each deletion names a version, so it removes no later write. | |
| A discarded attempt | 8 attempts. A node gives up storing an output after 30 s without an outage. | Fails as `Cancelled` | |
| A deferred attempt | Shows the node's error | The same | |
| An unreadable, replaced or declined attempt | Each removes a holder, follows a move of a copy, drops the reuse, or returns to the holders' queues | The same | |
| No usable node, nodes that other jobs occupy, the task quota, `--init` | Each has a reason | The same | |
| A silent session | 2 s, then its tasks are placed again | The same | |
| The listing's wait for memory and for a scan permit | The job's own tasks, or one page of another job's scan | Cancelled tasks free the memory | |
| Memory for reusable results; the nodes' check of their files | Each has a reason | Ends | |
| The compare-and-swap of the record | Repeats only after another writer's success | | |
| The draw of a staged name | Succeeds with a probability of 1 in the shard count | | |
| A runner that stops with an error | 3 permanent errors fail the job. After a transient one the status says that a scheduler is taking over. | The next claim reads it | |

One wait has a reason and no bound, on purpose: a job whose storage nodes are all down or unfit waits for them.

## N410: a node that never learned of its writer's expiry

The new bound made `TestOutputOfExpiredWriterIsProducedAgain` fail with 8 attempts in 3 s, so the test had passed by repeating its task until it was lucky. A node learns that a shard has expired its writer
only from a reply, and each output that it exports postpones its next report. So a node that finishes a task more often than once a second had all its outputs for that shard rejected, for as long as it was busy.
A backoff alone would have passed the test, and failed the tasks of a large job. The scheduler now tells the node which shard has rejected an output, and the node reports to it at once.
