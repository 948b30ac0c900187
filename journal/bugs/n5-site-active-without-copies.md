# N5: a joining site became active while it lacked copies

**Found by** a model tester of the operator's tools.

**Symptom.** A site was added again with one empty storage disk, and that node was stopped for 5 s while it refilled. The site became `active` at once. After
the loss of the other site, 45% of the confirmed objects were unreadable.

**Cause.** The scan checked only that each record named a live node. The only evidence about bytes was the nodes' repair counts, and that check skipped a node
that was down.

**Fix.** The scan is now fsck's: each node of the joining site confirms each copy that a record assigns to it. Because the shards are scanned one after another,
the last step also requires that no record names a node of the site that is down, removed, reconciling or repairing.

**Cost.** One call for each node and page of the scan. A dead node that records name keeps the site `joining` until its copies have been made again.

**Test.** `TestJoiningSiteIsActiveOnlyOnceItsNodesHoldTheirCopies`.
