# N1: a successor published files twice

**Found by** a model tester of the life of a job.

**Symptom.** After a scheduler was killed, its successor copied files to their keys again. That undid up to 256 PUTs or DELETEs that clients had made since, and the job succeeded.

**Cause.** The only record of a publication was the absence of the staged object, which is deleted in a second step and in another shard.
One scheduler had the same gap when it repeated a copy whose reply was lost.

**Fix.** The copy's condition carries the staged ID. The target's shard writes a row for it in the entry that applies the copy, and rejects any later copy with that ID.
The rows are deleted with the job's results, and a shard that has closed the job accepts no publication.

**Cost.** One point lookup, and one row of about 55 bytes for each published file until `job rm`. Format version 3. A copy that version 2 made has no row, so a job
that was publishing at the moment of the upgrade [fails](n110-publication-across-the-upgrade.md).

**Test.** `TestSuccessorNeverPublishesAFileTwice`.
