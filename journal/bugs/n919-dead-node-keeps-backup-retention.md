# N919: a dead node's free space keeps a backup's retention (open)

**Found by** a model tester of the fixes to backups.

**Symptom.** With one storage node dead, the rest of its site filled and PUTs got 503, while the backup still retained deleted bytes under its default limit.

**Cause.** A node that is down counts with the free space of its last heartbeat.

**Why it is open.** Counting it as full, at once or after `repair-delay`, ends the retention during a long outage, which is the loss of [N916](n916-restart-ends-backup-retention.md).
The refused writes lose nothing, the status names the node and the full site, and `node drain` of the dead node or a new backup ends them.

**Test.** `TestKnownBugDeadNodeKeepsABackupOnAFullSite`.
