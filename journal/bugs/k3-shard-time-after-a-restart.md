# K3: a restart extended the deadline of writes

**Found by** a model's review.

**Symptom.** None on real processes, in four runs. In a test that restarts all replicas, a write applied after its deadline and replaced a later one.

**Cause.** A restarted leader continues shard time from its last entry, behind the gateways' estimates, so their deadlines were too late by that difference.
A replica's estimate also only moved forward, so a fast clock's drift added up for as long as the process ran.

**Fix.** Each reading names its clock, which lives as long as the replica's process. Replies carry an estimate of the clock of the last reading, and a deadline is late under any other.
The gateway proposes a late write again while its client waits. A new reading replaces an estimate that is a minute old.

**Cost.** After a change of leader, each gateway's first writes to that shard take one more round trip.

**Test.** `TestDeadlineIsVoidAfterALeaderRestart`. The bound on the drift has none.
