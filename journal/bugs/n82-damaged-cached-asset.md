# N82: a damaged cached asset gave wrong results

**Found by** a model tester of clients.

**Symptom.** After one byte of a node's cached asset had changed, every later job succeeded with a wrong count.

**Cause.** An asset was verified only when it was fetched, and each use kept it cached for another hour.

**Fix.** Each job verifies the cached file before its first task on the node. A damaged file is fetched again, and the running tasks of other jobs that use it run again.

**Cost.** One read of its assets for each job and node. Damage that happens while a job runs is found only by the next job.

**Test.** `TestDamagedCachedAssetIsFetchedAgain`.
