# N164: an interrupted retry blocked later ones

**Found by** a model tester of the fix of [N160](n160-retries-deleted-each-others-files.md), which caused it.

**Symptom.** After Ctrl-C of `job retry` of a job with `--publish`, retries were refused for 10 minutes in the name of a job that `job cancel` did not find. The refusal also let a delayed earlier attempt of the same call start the job.

**Cause.** A retry that had registered and not started counted as running, and the refusal bypassed the rule of [N16](n16-job-started-after-rejection.md).

**Fix.** A new retry rejects the record of any that has not started. That and the start are compare-and-swaps of one record, so one wins. The usual refusal now precedes the retry's record, voids the call's earlier attempts and leaves its token usable. A refusal after a race voids the token.

**Cost.** The check runs twice. Of two simultaneous retries, the later one may win.

**Tests.** `TestRetryVoidsInterruptedSubmissions` and `TestRunningRetryRefusesOtherUsersOfItsFiles`.
