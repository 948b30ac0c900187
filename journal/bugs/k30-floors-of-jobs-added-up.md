# K30: the floors of jobs added up, and a cgroup v1 quota was ignored

Noted by the model developer of [admission](../admission.md). Two tests then showed it.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| 1,000 jobs on a busy host got three times its minimum share | Every waiter started after 2 s, with or without credit | An overdue commit is refused with `Overloaded`, unless nothing of its rank has started for 2 s. Its scheduler repeats it, and the router does not hedge that attempt while it waits | `TestManyJobsShareTheMinimumShare` |
| A node in a v1 cgroup of one core saw all cores as its own | Only `cpu.max` was read | `cpu.cfs_quota_us` and `cpu.cfs_period_us` of the `cpu` controller's cgroup and its ancestors | `TestCPUQuotaOfCgroupVersion1` |

Pages of scans and maintenance keep their floor for each client. Their callers have timeouts, so a refusal could fail a repair or a `job cat` for as long as the host is busy.

**Cost.** On a busy host, many jobs together are slower, and can show a refused commit as their reason for waiting. Neither fix was run on a real cluster under that load.

**Open.** The signal is still CPU alone (`TestKnownBugJobDoesNotYieldOnASlowDisk`). A signal from delay failed on real machines; see [admission.md](../admission.md).
Whether garbage collection keeps up with 15,000 deletes a second was not measured.

A smaller bound in flight cannot pass that test: one batch occupies its disk for 27 ms, and the test allows 20. A fix needs smaller batches as well as a signal from the disk or the link.
