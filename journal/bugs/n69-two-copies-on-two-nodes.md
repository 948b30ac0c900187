# N69: two copies per site on two nodes (partly fixed)

**Found by** a model tester of stored bytes.

**Symptom.** With one storage node stopped, a PUT through that site's own gateway got "other site unreachable". Nothing had warned of that.

**Cause.** The bucket needs two copies on separate nodes of a site, and placement had one message for every shortage.

**Fix.** The 503 names the copies and the live nodes, and `bucket set` warns of each site without a spare node. The write is still refused: confirming it with one copy would break the setting.

**Why the rest is open.** One live node cannot hold copies on two nodes. A second copy on the same node, or a third in the other site, would not survive what the
setting is for: the loss of the other site and of one node. So a confirmed write would have less durability than its owner chose, and a 503 is the only true answer.

**Test.** `TestTwoCopiesOnTwoNodesNeedBothForAWrite` and `TestBucketKeepsTwoCopiesPerSite`.
