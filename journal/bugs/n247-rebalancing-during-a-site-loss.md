# N247: rebalancing left orphans while a data site was lost

**Found by** a model tester of the operator's tools.

**Symptom.** A new node kept receiving copies that no record could reference, and that could not be collected.

**Cause.** A move copies first, and its commit needs both sites. Repair and drains checked that both are reachable, and rebalancing did not.

**Fix.** Each round and each transfer make the same check. With the first alone, the round in progress still left three orphans in the tester's case. No cost.

**Test.** `TestRebalancingWaitsForALostSite`.
