# K40: two forced recoveries could draw the same lineage

**Found by** a model's review of the code and the documents.

**Symptom.** `TestAbandonedPromotionYieldsToTheRepeatedOne` skipped itself once in 4,096 runs. In that case, two promoted replicas would share an epoch and mix
their logs.

**Cause.** All 12 bits of the lineage were random.

**Fix.** Three of them are now the replica's index among the voters, so two voters of one membership never collide. The skip is gone.

**Cost.** Two promotions at the same index, which needs different memberships or an erased disk, collide once in 512.

**Test.** `TestTwoVotersNeverChooseTheSameEpoch`.
