# N306: rebalancing left orphans while only a site's metadata nodes were down

**Found by** a model tester, as a lead. A model developer reproduced it in one process only, because real nodes rebalance from 4 GiB.

**Symptom.** A node received copies that no record could reference.

**Cause.** The check of [N247](n247-rebalancing-during-a-site-loss.md) counted a site with any live node as reachable, and a commit needs its metadata nodes. Drains and the repair of lost nodes had the same check.

**Fix.** All of them wait for a live metadata node in each data site. No cost.

**Test.** `TestRebalancingWaitsForTheMetadataNodesOfASite`.
