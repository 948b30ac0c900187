# E4: two promotions can choose the same epoch

**Found by** a model's review of the forced recovery. It is shown for `chooseEpochTerm`, and not on a cluster.

**Symptom.** Two replicas that are promoted from one generation, and have the same index among their voters, choose the same epoch once in 512. They then accept each other's messages and can mix their logs.

**Cause.** The lineage has 12 bits, of which 3 separate the voters of one membership.

**Not fixed,** and no fix was built. The options:

| Option | Collision | Obstacle |
| --- | --- | --- |
| The node's ID as the lineage | None between nodes | IDs have 32 bits, and an erased node keeps its ID |
| 12 further random bits from the generation's 24 | 1 in 2 million | Every comparison of generations must tell the earlier layout from the new one |
| A random 64-bit nonce in the promotion's entry and in each envelope | Negligible | The log, the snapshots and the marks must store it, and an empty replica must adopt it |

**Test.** `TestKnownBugTwoPromotionsChooseTheSameEpoch`.
