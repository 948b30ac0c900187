# N808: the indexes of a later job were refused

**Found by** a model tester of jobs.

**Symptom.** Every task over 40 data files and their 40 indexes failed with `InputUnavailable`.

**Cause.** The hash of a task with over 33 files covered only its phase number and name, so two jobs looked like two attempts.

**Fix.** It also covers the maps, the stages, the row's occurrence and a reducer's INPUT arguments. Stored files keep their hash until one of the two jobs runs again.

That alone broke `TestJobFailsOnFilesThatARestoreOfOneShardHasSeparated`, where an edited command writes the same keys again. So half of the hash now covers the task's set of keys, and either half suffices. Beyond a file's 32 neighbors, two attempts that differ in both the command and the keys are no longer compared.

**Test.** `TestFilesOfAnotherJobAreNoOtherAttempt`.
