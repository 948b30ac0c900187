# N155: the files of undone results hid lost ones

**Found by** a model tester of the fix of [N122](n122-restore-undid-published-files.md).

**Symptom.** After the restore of one shard, 7 of 10 running jobs succeeded with files missing, and with those of undone attempts beside them.

**Cause.** The check compared only numbers, and accepted a surplus.

**Fix.** It requires equal sums of the checksums of the publications' IDs.

**Cost.** A running job also fails if a restore keeps the files of an undone result, even if the repeated task made the same bytes.

**Test.** `TestJobFailsOnceItsPublishedFilesAreLost`.
