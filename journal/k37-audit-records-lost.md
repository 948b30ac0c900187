# K37: the audit log can lose records (partly fixed)

**Found by** a model review of the audit log.

**Symptom.** A power loss took the records that the kernel had not written. A full buffer drops records, one user can evict another's, and jobs' overwrites are not recorded by key.

**Cause.** A file was synced only when it was closed. The log is bounded, and no request waits for it.

**Fix.** Deletions and administrative changes are synced with each flush: at most four syncs a second for each gateway, off the request path.

**Not built.** Refusing writes while the buffer is full would turn one full gateway disk into an outage; the gateway logs the number of dropped records instead.
A share of the capacity for each user needs a new file layout.

**Tests.** `TestEveryFlushOfChangesIsSynced`; `TestKnownBugFullAuditBufferDropsRecords` and `TestKnownBugUserEvictsAnotherUsersAuditRecords` for the rest.
