# N189: two rolled-back replicas could lose an entry without a gap nonce

**Found by** a model, while it wrote `test/model/rollback.pml` for the rules of [K5](k5-rollback-after-every-mark.md). It was shown in Spin and in scripted replicas, not on real processes.

**Symptom.** Two of an entry's three holders are rolled back in quick succession, the third is silent, and no mark has the entry. The next leader could record no gap, so the write's copies would be collected instead of kept for salvage.

**Cause.** A replica counted as verified without the entry in three ways: a peer that had not yet caught up with its own probe vouched for it; a further probe dropped the entry
and kept the verification; or one heartbeat verified an old disk of the leader's term.

**Fix.** A probe reply says whether its sender is behind its probe. Each probe decides the verification anew. A leader verifies only a log that reaches its confirmed entries.

**Cost.** Overlapping restarts record a gap slightly more often, which keeps the copies of the writes in flight.

**Test.** `TestReplicaBehindItsProbeVouchesForNoPeer`, `TestProbeOfUnverifiedPeersEndsAnEarlierVerification` and `TestLeaderVerifiesOnlyALogWithItsConfirmedEntries`. The model has a `BUG_` macro for each.
