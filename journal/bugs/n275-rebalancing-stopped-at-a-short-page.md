# N275: rebalancing never passed a page of long keys

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** A node with a deficit of over 4 GiB received nothing, because the sender's first 2,300 records had keys of 1,000 bytes and could not move to it.

**Cause.** A page also ends at 2 MiB. Rebalancing took one of fewer than 4,096 records for the end of its shard, and later began that shard again.

**Fix.** It asks whether a record follows the page. The other scans end at an empty page or a missing cursor. The status compares a page's length with 1,000, and so many records stay below the size limit.

**Cost.** One more read of one row in each round that has a receiver.

**Test.** `TestRebalancingContinuesAfterAPageOfLongRecords`.
