# N313: a removed voter blocks the election after a site loss

**Found by** a model's review of [N199](n199-site-loss-during-a-replica-move.md), and shown in a Go test that delivers the leader's last packets itself. It was not repeated on real processes.

**Symptom.** The leader's site fails just as a replica's move in the other site ends. The survivors elected no leader in 30 s. With one more entry on the witness, they did at once.

**Cause.** Only the outgoing voter has learned that its removal is committed, so it does not campaign. The others still need its vote, which it refuses because its log is the longest.

**Fix.** A removed voter's refusal of a pre-vote names its last committed entry. A candidate whose log has that entry commits it, and so leaves the joint configuration.
The surviving voters are a majority of the new membership, so the most current of them has that entry.

No voting rule changes: a follower only learns of a commit from another follower, as with a commit notice. It also adopts the sender's term, since a leader of an earlier term may lack the entry, and would look like a rollback.

**Rejected by reasoning.** A removed voter could vote for any log that has its removal. That changes the election's safety argument, and the library has no way to do it.

**Cost.** A second election timeout in that case. Version 4 neither sends nor reads the two fields.

**Tests.** `TestRemovedVoterWithTheLongestLogBlocksNoElection` and `TestVoteRejectionCommitsOnlyAMatchingEntry`.
