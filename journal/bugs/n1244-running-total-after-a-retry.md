# N1244: a running total was refused after a retry

**Found by** a model tester of the second fix of [N356](n356-own-outputs-with-other-arguments.md), which caused it, as a lead. It was not released.

**Symptom.** A reduce over `in/*.txt` failed, a new batch arrived, and `job retry` succeeded. The next job, over that output and the new batch, was refused for reading its own output. `job retry` itself is never checked.

**Cause.** An object older than the writer's submission counts as its input. A retry has the snapshot of its first job, so the batch was older than it, and yet no input.

**Fix.** For a retry, the first job's record is compared. It costs one read.

**Option that was not taken.** Comparing only the snapshot's indexes. Most tombstones lack them.

**Test.** `TestRetryHasTheInputsOfItsFirstJobInTheCheckOfOwnOutputs`.
