# N838: a storage node without a route blocked jobs

**Found by** a model tester of the network.

**Symptom.** 12 to 14 of 24 jobs did not end, and the status was `healthy`.

**Cause.** As [N837](n837-leader-without-route-stops-writes.md). The agent took its own failures for a site's outage, and waited without a bound.

**Fix.** Schedulers treat the node as down, the agent's wait is bounded, and the status names it.

**Cost.** Its running attempts are repeated.

**Test.** `TestJobsOutlastNodeWithoutRoute`.
