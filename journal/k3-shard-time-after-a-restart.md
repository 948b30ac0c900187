# K3: a restart extends the deadline of writes (open)

**Found by** a model's review.

**Symptom.** None on real processes, in four runs.

**Cause.** A restarted leader continues shard time from its last entry, behind the gateways' estimates, so their deadlines are too late by that difference.

**Fix.** Not built. A deadline could name the Raft term whose clock it was derived from, and be late in any other term; the gateway already proposes a late write again while its client waits.

**Test.** `TestKnownBugDeadlineIsLateAfterALeaderRestart`, which sets the estimate ahead instead of restarting.
