# N160: two retries deleted each other's files

**Found by** a model tester of the fix of [N153](n153-second-retry-kept-files.md).

**Symptom.** A retry succeeded and listed a file that a second retry over the same snapshot had deleted.

**Cause.** A file that is reused in place keeps the provenance of the failed job that wrote it.

**Fix.** A retry deletes nothing while another job over its snapshot is running or has succeeded.

**Cost.** Such retries can leave two runs' files if their names differ. A retry that starts during another's deletion can still lose a file that it reuses; that race has no test.

**Test.** `TestRetryKeepsTheFilesThatAnotherRetryHasReused`.
