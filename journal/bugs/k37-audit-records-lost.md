# K37: the audit log can lose records (partly fixed)

**Found by** a model review of the audit log.

**Symptom.** A power loss took the records that the kernel had not written. A full buffer drops records and one user can evict another's, and a lookup then looked complete. Jobs' overwrites are not recorded by key.

**Cause.** A file was synced only when it was closed, and its directory never. The log is bounded, and no request waits for it.

**Fix.** Every flush and every new file is synced: at most eight syncs a second for each gateway, off the request path.
A drop or an eviction leaves a record with its time. A lookup whose period includes a drop warns, and `admin audit` exits with 1. So does one whose `--since` precedes an eviction;
without `--since` it does not, or every lookup in a full log would fail.

| Not built | Why |
| --- | --- |
| Refuse changes while the buffer is full | One full gateway disk would become an outage, also of the deletes that free it |
| A share of the capacity for each user | Files for each user take hundreds of syncs in a flush. Shared files would have to be rewritten at each eviction, and an active user would still lose records |
| Record a job's overwrites | Schedulers publish the files and have no log. The submission is recorded, and each file names its job |

**Tests.** `TestEveryFlushIsSynced` and `TestLookupReportsLostRecordsAfterARestart`; `TestKnownBugFullAuditBufferDropsRecords` and `TestKnownBugUserEvictsAnotherUsersAuditRecords` for the rest.
