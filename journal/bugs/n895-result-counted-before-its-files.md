# N895: a result counted before its files existed

**Found by** a model's review of the code.

**Symptom.** `job results` listed a task whose keys still had no file, or the old one. So did the status while no scheduler answered.

**Cause.** A gateway reads the committed rows, and the links follow the commit.

**Fix.** It then reads the job's reservations, and omits those tasks. That costs one query of all shards for each page with files of a running job. During a takeover the status may count too few.

**Test.** `TestResultIsListedOnlyOnceItsFilesExist`. The status has none.
