# N825: the files of one task had different times

**Found by** a model tester of jobs.

**Symptom.** 12 of 756 indexes were older than their data.

**Cause.** Each shard raised a file's time to its own recorded clock.

**Fix.** From format version 5 it does not. Lifecycle rules and locks take that clock from elsewhere. No cost.

**Test.** `TestLinkedFileKeepsTheTimeOfItsTask`.
