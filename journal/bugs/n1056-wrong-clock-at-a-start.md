# N1056: a node that started during a site's loss trusted its own clock

**Found by** the model developer of the fix of [N1054](n1054-wrong-clock-beside-a-fault.md), as its limit. Repeated on real processes.

**Symptom.** West was lost, and a server in east restarted an hour behind. It was ready, and answered six of six GETs with 403. With one silent replica in each site, it would have dated writes by that clock.

**Cause.** Three readings of five bound the time only by their whole span, which includes the node's own. A running node keeps its earlier bounds then, and a new process had none.

**Fix.** A replica reports its corrected time beside its clock, if that continues bounds on which most clocks have agreed. A node that has no such bounds starts from those times, and passes them on.
So the agreement survives restarts of one node after the other. Clocks that agree take precedence, and the readings still bound the result.

| Rejected option (reasoned) | Why |
| --- | --- |
| The median of the three | It moves a right clock if the other two are wrong, as in [N874](n874-two-wrong-clocks-ended-a-retention.md) |
| 503 until a fourth replica answers | One wrong clock anywhere would stop every gateway that starts during a site's loss |
| Save the last offset on disk | A clock is most often wrong after a boot, which also resets the monotonic clock |

**The same mistake elsewhere.** Every use of the local clock outside the CLI was read. These now use the corrected one:

| Use | With a wrong clock |
| --- | --- |
| A maintenance's end, and its expiry | The rebuild of a stopped node began early, or was delayed by the clock's error |
| A backup's date | A clock that was far ahead released another backup that was still being taken |
| The gateway's first test of a retention | A slow clock refused a deletion that was due |
| The commands that resolve staged writes, expire holds, clean up and restore | A version became noncurrent at a wrong date |
| The dates of buckets, keys and removed nodes | They were shown wrongly |

The review missed [N1203](n1203-fast-clock-and-suspend-at-a-gateway.md). Deadlines use the monotonic clock. A host's changes are dated by its own clock on purpose. Certificates and the audit log's dates keep the local clock.

**Limit.** If no replica that answers has seen most clocks agree since its start, a node still keeps its own clock within the readings. That takes a restart of all of them at once. A group of five then needs four replicas to elect, so two must be wrong.
Replicas of version 4 report no corrected time.

**Cost.** Seven bytes in each reading.

**Tests.** `TestStartWithDisagreeingClocksContinuesTheAgreedTimeOfPeers`, `TestStartDuringASiteLossIgnoresAWrongLocalClock` and `TestMaintenanceAndBackupAreDatedByTheCorrectedClock`.
On real processes the GETs now give 200, also if the restarted node is right and the other two are an hour ahead.
