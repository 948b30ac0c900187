# N921: `gc --delete-kept` deleted what a failed salvage had left

**Found by** a model tester of the operator's tools.

**Symptom.** A restore's salvage ran out of space, which is only a warning. `admin gc --delete-kept` then deleted 31 of 45 later writes.

**Cause.** The command checked the restored records, but not the salvage.

**Fix.** The first page of a pending salvage is recorded in the cluster map, and the command is refused until the salvage has finished, or with `--accept-data-loss` is given up.
Refusing whenever a salvage is pending was rejected: `restore --no-salvage` and then `gc --delete-kept` is a right way to discard the later writes.
So a restore that is interrupted before its salvage has begun is not covered, nor is a salvage that no recovery has made pending.

**Cost.** One control command for each salvaged node. It needs format version 5.

**Test.** `TestDeleteKeptIsRefusedAfterAnInterruptedSalvage`.
