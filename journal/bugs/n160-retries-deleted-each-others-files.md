# N160: two retries deleted each other's files

**Found by** a model tester of the fix of [N153](n153-second-retry-kept-files.md).

**Symptom.** A retry succeeded and listed a file that a second retry over the same snapshot had deleted.

**Cause.** A file that is reused in place keeps the provenance of the failed job that wrote it.

**Fix.** A retry deletes nothing while another job over its snapshot is running or has succeeded.

That left a race: a retry that started during another's deletion could lose a file that it reused. So a retry of a job with `--publish` is now refused until the others have ended.
The pin owner's record orders the retries, which makes the check exact.

A retry after a successful one could still leave two runs' files if their names differed. It is [now refused](n168-retry-deleted-a-reused-file.md) too, so the first rule matters only for retries that version 2 started.

**Cost.** Two reads for each earlier retry.

**Tests.** `TestRetryKeepsTheFilesThatAnotherRetryHasReused`, `TestRetriesThatPublishNeverOverlap` and `TestRetryIsRefusedAfterASuccessfulRetry`.
