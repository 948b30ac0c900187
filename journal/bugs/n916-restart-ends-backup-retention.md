# N916: a restart ended a backup's retention

**Found by** a model tester of the fixes to backups.

**Symptom.** After a power loss, four of a site's five storage nodes started 12 s late. The latest backup became `over-limit` although the space was free, and its restore had 64 of 64 objects unreadable.

**Cause.** The default limit had just been changed to follow the free space. A node without a heartbeat counted as full, and one such sample ended the retention for good.

**Fix.** No shortage is concluded while an active storage node has not reported its space. A timeout was rejected: an outage can outlast any.

**Cost.** Many nodes that never return after a restart suspend the default limit until they are drained or removed. See [N919](n919-dead-node-keeps-backup-retention.md).

**Test.** `TestBackupStaysCompleteWhileStorageNodesStartLate`.
