# N228: a moved replica was deleted although it was its site's only current one

**Found by** a model's review of [joint configurations](n199-site-loss-during-a-replica-move.md), and repeated on real processes.

**Symptom.** During `node drain west-metadata-1`, west's two other metadata nodes were killed. The drained node confirmed 27 more writes for west and then deleted its replicas.
After the loss of east and the witness, west lacked all 27, although its disks were intact.

**Cause.** A replica was deleted once the leader had applied its removal, which the other site and the witness can commit alone.
For the same reason, a site whose replicas had not heard that the joint configuration was over could miss the deleted replica's vote.

**Fix.** It stays until an assigned replica of its site has applied the removal and all its entries. A forced recovery can continue from it. A removed site has no assigned replica, and does not wait.

**Cost.** `node remove` refuses the drained node until one of those replicas runs.

**Test.** `TestRemovedReplicaStaysUntilItsSiteHasItsEntries`, and the two `BUG_DELETION_` variants of `test/model/joint.pml`.
