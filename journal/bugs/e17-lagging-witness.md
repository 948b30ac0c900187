# E17: a lagging witness leaves no majority beside a slow server in each site (open)

**Found by** a model developer, in sustained writes on real machines. [lagging-replicas.md](../lagging-replicas.md) has the runs and what was fixed.

**Cause.** A replica whose backlog of unapplied entries is full acknowledges no further one. The witness applies every entry of every shard, so it fills first.

**Why it stays.** A witness that keeps only the log could not serve reads or send snapshots, so it is a redesign. An unbounded backlog would exhaust its memory.

**Test.** `TestKnownBugLaggingWitnessStopsWritesBesideASlowServerInEachSite` blocks the three appliers, sees an entry that none has room for, and commits it by releasing the witness alone.
