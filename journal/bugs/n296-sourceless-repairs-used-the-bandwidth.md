# N296: blobs without any copy used up the repair bandwidth

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** A restore listed four deleted objects of 40 MiB. At `--repair-bandwidth 1MB`, an emptied node then restored none of 20 small objects in 45 s.

**Cause.** Each attempt of a repair is charged the blob's size in advance, also if it fails at once.

**Fix.** From 16 MiB, a node first asks the holders, and starts no transfer if all report an absent copy. A refund was rejected: the next transfer has already computed its delay.

**Limits.** Attempts for smaller blobs, for damaged copies and for moves are still charged. That delays other repairs, and stops none.

**Cost.** One or two round trips for each such repair.

**Test.** `TestLargeBlobWithoutCopiesDelaysNoRepair`; `TestKnownBugSmallerBlobWithoutCopiesDelaysRepairs`.
