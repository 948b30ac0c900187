# N168: a retry deleted a file that a job with `--reuse` listed

**Found by** a model tester of the fix of [N160](n160-retries-deleted-each-others-files.md). The model that fixed it found the second case.

**Symptom.** Job A failed, B succeeded with `--reuse A`, and a retry of A deleted a file in B's results. Likewise if A succeeded, B repeated A's bytes and failed, and B was retried. A task that kept its file's name replaced the bytes instead.

**Cause.** A retry takes a file whose provenance names a failed job for that job's alone. But a file that is reused in place, or [repeated](n148-rerun-conflicted-with-identical-files.md), is in two jobs' results and has one provenance.

**Fix.** Those are the two ways to list another job's file, and each now leaves a record.

- A job that may reuse files in place registers in the pin owner's record before it starts, as retries do. It is refused while a retry runs. After it, or after a successful retry, no retry starts.
- A repeated file is marked as shared in its provenance. Retries neither change nor delete it, and neither does the withdrawal of its task's files.

**Rejected.** Deleting nothing brings back the duplicates of [N127](n127-retry-kept-replaced-files.md), and leaves the replacement. A new provenance for each reused file is a new version, so every later job of a pipeline would run all inputs again.
Allowing a retry once the reusing job has failed is unsafe, because that job can itself be retried or reused.

**Cost.** The older job can no longer be retried; a new job with `--reuse` reads the current inputs instead of the pinned ones. `--reuse --publish` takes one more read, and a write if the reused job could be retried.
Jobs of version 2 did not register, and a restore can undo a registration, so a retry with `--publish` also lists its owner's jobs. That misses an unregistered job that has been removed, or is an administrator's.

**Tests.** `TestRetryIsRefusedOnceAJobReusesItsFiles`, `TestRetryFindsAnUnregisteredReusingJob`, `TestRunningRetryRefusesOtherUsersOfItsFiles` and `TestRetryKeepsAFileThatItsJobHasOnlyRepeated`.
