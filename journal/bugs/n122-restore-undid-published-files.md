# N122: a job stayed `succeeded` after a restore undid its files

**Found by** a model tester of the operator's tools.

**Symptom.** After the restore of one shard, 7 of 16 jobs were `succeeded` with half of their files. A running job's repeated tasks conflicted with their own files.

**Cause.** A file lies in the shard of its key, and [the check](k20-succeeded-after-restore.md) counted only results.

**Fix.** The final record has [a checksum](n155-stale-publications-hid-lost-files.md) of the published files. The job's end and each later status compare it with the shards' [publication rows](n1-files-published-twice.md), which a restore undoes together with the files and a client's delete does not.
A repeated task keeps its own file if the bytes are the same. With other bytes it still conflicts, because its files would come from two attempts.

**Cost.** The status of a succeeded job scans one row for each of its files. Jobs that ended under version 2 are not checked.

**Tests.** `TestJobFailsOnceItsPublishedFilesAreLost`, `TestTaskWhoseResultWasLostKeepsItsIdenticalFiles`.
