# N227: a running job's results get 503 while a data site is unreachable

**Found by** a model tester of the clients. **Open.**

**Symptom.** `GET jobs/ID/results` without `allow_shift=true` gets 503 during a site's loss, unless the job has ended or was listed before. Version 2 answered. `mobula`, the Go client and the console are not affected.

**Cause.** The fix of [K23](k23-results-shift-under-skip.md) records the first listing of a running job, and every write of a shard needs both sites.

| Option | Why not |
| --- | --- |
| Answer without the record | A later `skip` could then omit a result silently, which is worse |
| Refuse every `skip` without `allow_shift` | It breaks the clients that resume an ended job's results |
| A write that needs only a majority | Shards have none, and their readers rely on that |

**Change.** The 503 and the upgrade step name `allow_shift=true`.

**Test.** `TestKnownBugRunningJobsResultsNeedBothSites`.
