# N1054, N1055: a wrong clock counted again beside a silent replica

**Found by** a model tester of the core, who shifted the wall clock of single processes. Both are gaps in the [fix of N869](n869-dates-followed-one-wrong-clock.md).

| ID | Trigger | Symptom |
| --- | --- | --- |
| N1054 | A server with the metadata and gateway roles is an hour off, and the other data site is lost | It answered every request with 403 `RequestTimeTooSkewed`, and stayed ready |
| N1055 | A server starts 10 minutes behind while one replica is paused | For 2 s it dated overwrites before their predecessors, so `If-Modified-Since` gave 304 for good |

**Causes.** With three readings of five, the bounds span all three. One was the node's own, so its wrong clock lay within them, and the correction of the earlier readings was dropped.
The first reading waited 2 s for the silent replica, and requests did not wait for the first reading.

**Fix.** Bounds of over 1 s only narrow the previous ones, which advance with the monotonic clock. A reading ends as soon as most replicas agree within 50 ms.
A gateway's requests wait for the first reading. After one of them has had the map and waited 3 s in vain, none waits, so the loss of the first shard stops no other. The commands of a recovery never wait.

| Rejected option (reasoned) | Why |
| --- | --- |
| The median of the answers | Two wrong clocks would move a right one, which was the first fix's fault |
| Always narrow the previous bounds | They would shrink to a point, and a right local clock would never be used as it is again |
| Wait for the registration | A gateway whose row has changed would serve no read until the control group has taken that write |

**Cost.** The first requests after a gateway's start wait for one round trip to most replicas.

**What stayed.** [N1056](n1056-wrong-clock-at-a-start.md): a start with a wrong clock while two other replicas are silent.

**Tests.** `TestDisagreeingClocksKeepTheCorrection`, `TestGatewayDatesNoWriteBeforeItsFirstReading`, `TestOnlyTheFirstWaitForBoundsTimesOut`. The tester's scripts pass on real processes.
