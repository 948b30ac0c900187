# N840: the verification of `site add` started over

**Found by** a model tester of networks and scale.

**Symptom.** A restart or pause of any storage node of the joining site repeated a whole shard's verification, and a new leader of the control group repeated all. Other nodes read their copies up to three times, and a large site might never have become active.

**Cause.** One controller drove every read, and kept its position in memory, by shard.

**Fix.** Each storage node reads its own copies and each shard's leader checks its own records, both with a saved position. See [the return of a site](../site-return.md).
In the reproduction, a node without a fault now reads its copies 1.00 times with each of the three faults.

**Test.** `TestSiteVerificationSurvivesRestartsAndIsRepeatedAtTheNextReturn`, `TestSiteScanContinuesAfterChangesOfItsLeader`, `TestSiteReturnsThroughKillsPausesAndALostDisk`.
`TestSiteStaysJoiningIfAVerifiedNodeReturnsWithoutACopy` and `TestDamageThatTheVerificationHasFoundOutlastsARestart` show that a saved position hides no loss.
