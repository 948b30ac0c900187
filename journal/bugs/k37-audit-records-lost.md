# K37: the audit log can lose records (partly fixed)

**Found by** a model review of the audit log.

**Symptom.** A power loss took the records that the kernel had not written. A full buffer drops records and one user can evict another's, and a lookup then looked complete. Jobs' overwrites are not recorded by key.

**Cause.** A file was synced only when it was closed, and its directory never. The log is bounded, and no request waits for it.

**Fix.** Every flush and every new file is synced: at most eight syncs a second for each gateway, off the request path.
A drop or an eviction leaves a record with its time. A lookup whose period includes a drop warns, and `admin audit` exits with 1. So does one whose `--since` precedes an eviction;
without `--since` it does not, or every lookup in a full log would fail.

**One user against another.** A full stream now loses the oldest records of the users who take at least an equal share, and a file that has other users too is rewritten in place. That needs no new format, and lookups need no lock.
Past the 64 MiB of a stalled disk, each user has a reserve of 256 KiB.

| Option for the shares | Result |
| --- | --- |
| Files for each user | Hundreds of syncs in each flush |
| One file that keeps each user's newest evicted records | Rejected. It is rewritten at each eviction, so it must be small: some 600 records for each of 500 users |
| Evict only the largest user | Rejected. With N equal users each file is rewritten N times |
| Count a small file as 512 KiB, to bound their number | Built and removed. A quiet user with one record in each file paid for all of them, and was evicted first. The count has its own limit |
| Rewrite for all users at or above the mean | Built |

Eviction reads each file once for its users, in a goroutine of its own, and all files at the first eviction after a start. In a full log that costs 1.1 µs of CPU for each record, beside 1 µs for writing it
(`BenchmarkEviction`, profiled over 1, 2 and 500 users on a loaded machine). A log below its capacity pays nothing. Decoding each record for its user made the benchmark four times as slow as `BenchmarkAppend`.

| Still open | Why a fix is a feature |
| --- | --- |
| A full buffer drops records | Refusing changes would turn one full gateway disk into an outage, also of the deletes that free it. The records need a second store |
| A gateway's loss, and its last 0.25 s | Each change would have to commit its record in both sites, as a row of its shard with its own retention and lookup |
| A job's overwrites, and lifecycle expiry | Schedulers and shards make them, and have no log. The submission and the rule are recorded, and each file names its job |

**Tests.** `TestEveryFlushIsSynced`, `TestLookupReportsLostRecordsAfterARestart`, `TestUserEvictsNoRecordOfAUserWithFewer`, `TestUserWhoOverflowsTheBufferDropsNoRecordOfAnother`; `TestKnownBugFullAuditBufferDropsRecords` for the rest.
