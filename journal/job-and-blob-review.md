# Review of the faster jobs, assemblies and admission

A model that wrote none of the code read the changes that shortened a job's end, put multipart parts at their final offsets, compressed
frames, admitted jobs by spare CPU, labelled copies and evicted intermediate outputs. It looked for skipped inputs, lost or altered bytes, leaks and hangs.

## Found and fixed

| Fault | Effect | Test |
| --- | --- | --- |
| The increment that guards a job's final record was sent before the last batches. | A backup from the 250 ms in between has the revision and lacks results. A final record that is resent across its restore would report success. The record is now [bound to a term](lost-metadata.md). | `TestFinalRecordIsRejectedAfterARestartOfItsShard` |
| An upload whose parts could not be completed in place kept its whole assembly until the rewrite ended. | An object larger than the node's free space filled the disk, and no task could open it as a file. | `TestConsolidationFreesTheAssemblyAsItAdvances` |
| An assembly's key aliased the message of its first chunk. | Each open or abandoned upload held 1 MiB of each node's memory. | `TestAssemblyDoesNotRetainTheMessageOfItsFirstChunk` |
| Admission took its core count from the Go runtime, which rounds a quota up, and to at least 2. | Under a quota of 1 or 1.5 cores on an idle machine the load never exceeded 75%, so nothing slowed a job. | `TestCPUQuota`, which covers the parsing only |

## Suspicions that proved false, by reading

| Suspicion | Why not |
| --- | --- |
| A resent or late part changes a completed object. | A stored slot is never rewritten, and an assembly is sealed only without writers. |
| A completion cuts off or misaligns a stored slot. | It requires that the last slot ends within the object, and a misplaced run starts at a slot's end. |
| The blob in a shuffle's result row escapes repair or keeps garbage alive. | It is only a hint. The record owns the copies, and a reader that finds none asks the record. |
| A publication that skips its reads overwrites a user's object, or fails when repeated. | The copy's condition checks the key, and a failed condition or a missing source leads to the reads. |
| Eviction removes what a running job reads. | It takes only ended jobs. A job that reuses them copies the output, and runs the task if that fails. |
| Held large inputs stall the listing or escape a cancellation. | They start when the limit of unfinished tasks is passed, and each checks the cancellation then. |
| A label's bits overflow into a segment offset, also in old segments. | A segment has 32 MiB and one batch of about 4 MiB; the field holds 64 MiB. |
| A compressed frame allocates without bound. | Its decoded size is checked first, and a bad block is a read error. |
| Parallel decoding reorders results or hides a truncation. | Chunks are yielded in order, and only the end marker means success. |
| Paced compactions stall writes. | Pacing ends after 20 s of a burst, and flushes are not paced. Not measured under a stall. |

## Not ruled out

- A restore in the middle of a reduce stage, to a backup from the stage before, can make reducers fail on the missing rows. The job then fails explicitly instead of repeating them.
- If a map's hidden stdout has been evicted but its published files exist, a retry runs the task again, which then needs `--overwrite`.
- Once both copies of a shuffle output have moved, each reducer reads it with a lookup of its own, one output at a time.
- A CPU quota of cgroup version 1 is still rounded up.
- Raft packets of the control group can hold secret keys and are compressible, although compressible messages should hold no secret. A key passes a link only a few times, too few to guess it from sizes.
