# N919: a dead node's free space kept a backup's retention

**Found by** a model tester of the fixes to backups.

**Symptom.** With one storage node dead, the rest of its site filled and PUTs got 503, while the backup still retained deleted bytes under its default limit.

**Cause.** A node that is down counted with the free space of its last heartbeat.

**Rejected.** Counting every node that is down as full, at once or after `repair-delay`. That ends the retention during a long outage, which is the loss of [N916](n916-restart-ends-backup-retention.md).

**Fix.** A node counts as full once repair has given it up: it has been down for `repair-delay`, is not in maintenance, and its site has had no outage for as long. Its copies are then being made again on the others,
so it is as good as drained. Repair also gives up the nodes of a lasting outage, but this rule never does. A new leader first observes the site for a whole delay.

**Cost.** Writes to a full site still fail until then. A single node that returns after the delay can find the retention ended, if the rest of its site had less than the limit free.
The limit that a gateway's status shows still includes the lost node's space.

**Test.** `TestLostNodeKeepsNoBackupOnAFullSite`, `TestSingleLossNeedsTheDelayWithoutAnOutageOrAGap`.
