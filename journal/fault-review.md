# Review of the fence, the marks, bulk commit and bounded pins

A model that wrote none of this code read it against the promises, and tried faults on local clusters of real processes on a heavily loaded machine.
The same model wrote the fixes below, except the last, so nobody else has reviewed those.

## Found and fixed

| Execution | Result | Fix | Test |
| --- | --- | --- | --- |
| A retry queues behind another client's staged write. Its abandoned first attempt then arrives, finds no fence yet, and is staged. | It executed after the retry, since a staged write meets no fence. | No attempt is staged behind one of its own invocation. | `TestAttemptIsNotStagedBehindItsQueuedRetry` |
| A compare-and-swap is applied, its reply is lost, and another client swaps again. | The retry got 412, so its client would apply the change twice. The docs listed this as an exception. | A conditional write that succeeds stores a fence at its first attempt. | `TestAPI/conditional_retries` |
| The metadata nodes are copied while paused, confirm one PUT, are killed at once and are rolled back. | 404 in a `healthy` cluster: no storage node had renewed its mark yet. | Gateways and schedulers keep marks, and each reply raises the mark to the confirmed entry. Afterwards 4 of 4 such rollbacks stopped the shard. | That figure is from a script. The next test checks that a gateway's mark covers its write, but does not force the race. |
| Metadata and storage nodes are rolled back together, while the gateways keep running. | The gateways kept the newer map. A PUT into a lost bucket was confirmed, and appeared in the next bucket that got its ID. | The same marks. | `TestGatewaysStopAClusterWhoseOtherNodesWereAllRolledBack` |
| `admin restore` goes through a gateway whose first write followed the backup. | The restored shard refused that writer, the client retried, and the command failed with "no Raft group has lost metadata" after it had been applied. | The fence of the shards is repeated under the new writer. | The same test |
| A scheduler outlives a restore to the middle of its job. | The job succeeded with 10 of 60 outputs, and `job wait` exited 0. A first scheduler trusts its own counts, to save a round trip at the end. | A scheduler that learns of a shard's new epoch gives the job up, and the next claim scans the results. | `TestResultsThatARestoreHasLostAreProducedAgain` |
| `cat \| wc -l & wait` | It printed 0. Bash keeps stdin for a background pipeline, but not for the group that judged it. | Reported to the author of the judging, who fixed it. | In `internal/job/shell` |

Options that were not taken:

- *A fence for every first attempt* would also remove the second application of an unconditional write, at twice the cost of the hot path.
  Conditional writes are never staged and are rarely the bulk of a load. One that is pays for a fence as a retry does; that cost was not measured.
- *A mark in every request* would check each read, but only after an election, when an intact replica that returns is already overwritten.
- *Closing every job and comparing the counts* would turn the false success into an internal error. Scanning again finishes the job.

## Tried without a finding

- Without an invocation ID, 109 DELETEs, PUTs of up to 3 MB and copies, and a bucket's creation and deletion, were abandoned in a paused gateway. None took effect. A 15 s upload of 900 KB was accepted.
- One site and the witness emptied while the other site was down; every metadata node but the witness emptied; all of them emptied. Requests got 503 until an intact replica or a restore, and no copy was deleted.
- Two rollbacks in a row to the same backup, with a storage node down during the first restore. Its copies were kept too.
- Metadata of the previous release rolled back before the upgrade. The newer copies were kept.
- 20 shell constructs on an intact and a truncated input against plain bash, and about 40 cases of overlapping copies, globs, input lists, repeated flags and joins.
- By reading only: the fence's lifetime against long uploads and wrong clocks, DeleteObjects and completions; the bitmap, the linking of another writer's blob and the
  successor's fence; the retention and cleanup of pinned versions; diverged halves; the certificates' roles; persistent processes, the runner's own stages and streamed inputs.

## Replaced tests

The four tests that assumed an idle machine, the comparison of listed times across the upgrade, and the consent for an undecided write are as strict as before, with two shifts.
The two tests of an unreachable site no longer bound the time until the error names that site; the soak's `timing` check bounds the reply. `TestBarrierRepeatsAfterLapse` no longer
lets its older hold expire, which `TestAbandonedHoldExpires` covers.

`TestMetadataOutageExpiresNoTask` failed once under load, and its log was not kept. It did not fail again: not in 12 runs on the shared machine, with six or ten copies on one core, or
with the process stopped for 2.5 to 5 s. By reading, it can fail without a fault of the system in two ways: a node that is starved for 2 s loses its session, which counts as a retry, or the
job ends before the test has killed the replicas. The cause remains unknown, and the test is unchanged.

## Not ruled out

- A rollback to a moment after every mark, if the confirming gateways crash too before they have saved theirs. The writes of that last half second are lost and their copies collected.
- A gateway's mark of the control group is only renewed, not raised by replies. A bucket that is created in the last half second before a rollback can have its ID reused.
- A rollback of the previous release's metadata has no marks against it, so the lost keys answer 404.
- A scheduler learns of a restore from its next mark or reply. A job that ends before that keeps its state, and `job cat` and `job results` then report the missing results.
- A new leader that has just restarted continues the shard's time from its last entry, which may be 2 minutes behind a gateway's estimate. Until that gateway's next reply, its deadlines are that much later.
- A storage node's certificate can report a forged mark, which halts a group until a restore. It can already delete any copy. Closed later: see `lost-metadata.md`.
- An unconditional write can still be applied twice before its client has an answer. It is the one exception in `docs/guarantees.md` that a design could remove, at the cost above.
