# N944: `--reuse` took results that version 4 had wrongly accepted

**Found by** a model tester of the fixes of tasks.

**Symptom.** A new job failed on a truncated BAM, and the same job with `--reuse` succeeded with the earlier wrong output.

**Cause.** Only results from before version 4 were excluded.

**Fix.** Once version 5 is active, `--reuse` and `job retry` take only its results.

**Cost.** The first such job after the upgrade runs every task, and may need `--overwrite`.

**Test.** `TestResultOfAnEarlierVersionRunsAgain`.

The next model tester found two gaps. `job retry` took the files of an `--init` of version 4, so that result now has a version too (`TestRetryAfterTheFinalizationTakesNothingOfVersion4`).
A job that reused a result across the finalization gave it version 5, so a reused result now keeps its version (`TestReusedResultKeepsItsFormatVersion`).
