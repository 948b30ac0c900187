# N313: a removed voter blocks the election after a site loss (open)

**Found by** a model's review of [N199](n199-site-loss-during-a-replica-move.md), and shown in a Go test that delivers the leader's last packets itself. It was not repeated on real processes.

**Symptom.** The leader's site fails just as a replica's move in the other site ends. The survivors elected no leader in 30 s. With one more entry on the witness, they did at once.

**Cause.** Only the outgoing voter has learned that its removal is committed, so it does not campaign. The others still need its vote, which it refuses because its log is the longest.

**Not tried.** The refusal could name the committed change, or a removed voter could vote for any log that has its removal. Both change the election's safety argument,
for a fault that loses nothing and needs a site to fail between two packets.

**Test.** `TestKnownBugRemovedVoterWithTheLongestLogBlocksAnElection`.
