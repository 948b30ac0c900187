# N900: a retry deleted a reducer's file of a failed input

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** With `--allow-partial`, an input that had succeeded failed in `job retry`, which then deleted the reducer's file for it.

**Cause.** A predecessor's file counted as replaced whenever its task was known, even if that task had lost an input.

**Fix.** After a failure, a retry deletes only files of maps. The others stay until a retry has no failure.

**Test.** `TestRetryKeepsAReducersFileOfAFailedInput`.
