# K40: `TestMetadataOutageExpiresNoTask` failed once

**Found by** a run of the project's tests under load, whose log was not kept.

**Attempt.** It passed 136 of 136 runs with ten copies on four cores, and 16 of 16 with eight copies on one core, where a run took 45 s.

With twelve copies and a compiler on one core, where a run took 185 s, it failed 24 of 24 runs: in 23 the tasks, which have the lowest priority, had not ended after a minute, and some runs had retries.
It passed 180 of 180 runs with ten copies on one or two cores, and 8 of 8 with a SIGSTOP of 3 s.

**Cause.** That of the first failure is unknown. The likeliest one, a job that ended before the outage, [was removed](../intermittent-tests.md) after the failure. A stall of the whole process for over 2 s could still count as a retry. The test is unchanged.

**Second attempt.** With 14 copies on one core, an instrumented scheduler logged 62 failed sessions with live nodes, and no discarded or rejected result. 37 were timeouts, and 25 failed calls;
in a second run every failed call had lost its connection or could not open one. In 11 of 18 failed runs there were retries before the outage began, and metadata nodes could not stop within 8 s either.
So the scheduler did as designed, and the test's premise failed: that no node is silent for 2 s. A cluster test cannot drop that premise and stay as strict, so it is unchanged.
`TestLongOutageAndSlowTasksCauseNoRetry` checks the scheduler's part in simulated time.

The simulation's four default seeds passed `timing` in 72 of 72 further runs, with three copies on two cores.

**Test.** `TestKnownBugSilentNodeFailsTheMetadataOutageTest` runs the same scenario, and cuts the storage nodes from the schedulers before the outage. It shows the retries, and not the tasks that get no CPU time.
