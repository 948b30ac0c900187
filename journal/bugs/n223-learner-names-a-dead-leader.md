# N223: a forced site removal skipped a group that had a learner

**Found by** a model, in simulated replica moves and site removals for [N199](n199-site-loss-during-a-replica-move.md). It was not repeated on real processes.

**Symptom.** A site and the witness were lost while the other site had a learner. `site remove --force` succeeded, but that group stayed without a majority.

**Cause.** The removal skips a group in which a replica names a leader. The library forgets a leader only when it campaigns, which a learner never does.

**Fix.** Every replica forgets a leader that has been silent for 1.5 s, by when a voter has campaigned anyway.

**Test.** `TestLearnerForgetsASilentLeader`.
