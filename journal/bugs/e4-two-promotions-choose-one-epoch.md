# E4: two promotions can choose the same epoch

**Found by** a model's review of the forced recovery. It is shown for `chooseEpochTerm`, and not on a cluster.

**Symptom.** Two replicas that are promoted from one generation, and have the same index among their voters, choose the same epoch once in 512. They then accept each other's messages and can mix their logs.

**Cause.** The lineage has 12 bits, of which 3 separate the voters of one membership.

The options:

| Option | Collision | Obstacle |
| --- | --- | --- |
| The node's ID as the lineage | None between nodes | IDs have 32 bits, and an erased node keeps its ID |
| 12 further random bits from the generation's 24 | 1 in 2 million | Every comparison of generations must tell the earlier layout from the new one |
| A random 64-bit nonce in the promotion's entry and in each envelope | Negligible | Chosen, in a smaller form |

**Fix.** The nonce is part of the log's hard state, beside the term, and of each envelope. Two nonces that differ count as two lineages. Snapshots and marks need none, since marks already compare the nonce of their term.
A replica whose log has lost it, or that version 4 has written, matches any and adopts the first that it hears. So the old odds remain for such a replica.

**Cost.** 10 bytes in each envelope and log record, only after a forced recovery.

**Test.** `TestTwoPromotionsWithOneEpochIgnoreEachOther`.
