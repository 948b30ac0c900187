# N227: a running job's results got 503 while a data site was unreachable

**Found by** a model tester of the clients.

**Symptom.** `GET jobs/ID/results` without `allow_shift=true` got 503 during a site's loss. Version 2 answered.

**Cause.** The fix of [K23](k23-results-shift-under-skip.md) records the first listing of a running job, and that write waited for both sites.

**Fix.** It needs only a majority. Answering without the record was rejected, because a later `skip` could then omit a result silently.
A first change only named `allow_shift=true` in the 503, on the wrong assumption that shards have no such write.

**Cost.** A forced recovery can lose the flag.

**Test.** `TestRunningJobsResultsAreListedWithoutASite`.
