# N201: a node with an old topology counted as diverged

**Found by** a model tester of the operator's tools.

**Symptom.** A node stopped while its site was the only data site. The other site returned, and later removed the first by force. The node was then refused, and the status said `the sites have diverged`.

**Cause.** Handshakes took any two different sole sites in different recovery epochs for a divergence.

**Fix.** The map records the recovery epoch and the placement epoch at which a site last became active again. A peer of that recovery epoch with a lower placement epoch is merely old.
A flag in the command requests the record, so replicas that replay a log of version 2 compute the same rows as before.

**Rejected.** Recording the return when the site becomes a data site: a shard that is not yet fenced can still confirm writes in one site. Recording the version of the command itself:
a forced recovery can commit an entry that the other half has replaced with a second removal.

**Cost.** While one site is removed, a change of a node's state or of a bucket's copy count also reopens the connections between sites.

**Limit.** Only the last return is recorded, and none that version 2 completed. Without that proof the node is still refused.

**Test.** `TestNodeThatMissedASiteReturnHasNotDiverged` and `TestOnlyARemovalBeforeTheLastSiteReturnIsCompatible`.
