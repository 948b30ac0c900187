# A site's two copies could lie on one machine

**Found by** a model tester, as a lead.

**Symptom.** With several storage nodes on one machine, both copies of a site could be lost with that machine.

**Cause.** Placement required separate nodes only.

**Fix.** Placement prefers a node whose address has another host, and rebalancing brings no two copies together. A site with one machine still takes both.
Copies that are already together are not moved.

**Cost.** A site's second copy compares addresses.

**Test.** `internal/cluster/placement_machines_test.go`.
