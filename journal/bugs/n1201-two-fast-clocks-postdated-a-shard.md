# N1201, N1202: fast clocks postdated delete markers and a retention

**Found by** a model tester of the core, on real processes. Both are gaps in the fixes of [N869](n869-dates-followed-one-wrong-clock.md) and [N1054](n1054-wrong-clock-beside-a-fault.md).

| ID | Trigger | Symptom |
| --- | --- | --- |
| N1201 | One site's two metadata nodes are 400 days ahead, and the witness is down for 25 s | A default compliance retention of one day lasted 401. Delete markers and job outputs were dated as far ahead |
| N1202 | One metadata node is a day ahead, and a DELETE waits behind a staged write whose gateway is paused | Its marker was a day ahead, so `restore --before` revived the key |

**Causes.** A shard's clock record was the upper median of the answers, which with three or four of them can be a minority's. No version is dated before that record.
And a waiting mutation runs with the date of the command that releases it, which the leader took from its local clock.

**Fix.** The record is the replicas' [agreed time](n1056-wrong-clock-at-a-start.md), within the bounds of the readings. That also holds if the two clocks are slow. All commands use the corrected clock.

| Rejected option (reasoned) | Why |
| --- | --- |
| Record nothing while the bounds are wide | One wrong clock beside two silent replicas would stop every expiry, and leave writes without a recent lower bound |
| The lower median | Two slow clocks would then let versions expire early |

**Limit.** If no answering replica has an agreed time, the record is the upper median as before. That can delay an expiry, but with four readings never advances one.

**Tests.** `TestTwoFastClocksAndASilentWitnessDoNotPostdateAShard`, `TestClockRecordContinuesTheAgreedTimeWithinTheReadings`, and `TestNodesTakeNoDateFromTheLocalClock`, which reads the source. The tester's scripts pass.
