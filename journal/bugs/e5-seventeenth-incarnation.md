# E5: the seventeenth incarnation hid a restart

**Found by** a model's review of [the restart rule](../restart-rule.md). It is shown in package consensus, and not on a cluster.

**Symptom.** A replica that had met a peer's live incarnation, and then delayed envelopes of 16 earlier ones, no longer listed the live one. A leader that knew the 16 then kept counting an acknowledgement that the peer's disk had lost.

**Cause.** The list dropped the entry that was learned first, but incarnations have no order.

**Fix.** A receiver needs no particular incarnation, only one that it has not seen, since that makes it fence the peer. So a full list is replaced by one new random number. Receivers of version 4 treat it alike.
An unbounded list would be simpler, but grows in every envelope for as long as a node restarts in a loop. The numbers cannot multiply: a replica makes one for each 15 that it learns, and a group has at most a few replicas.

**Cost.** One more fence of that peer for each 15 restarts without a round trip.

**Test.** `TestManyIncarnationsHideNoRestart`.
