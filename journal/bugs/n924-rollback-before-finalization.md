# N924: before the finalization, a failed rollback still takes effect later

**Found by** a model tester of the fixes to backups.

**Symptom.** With version 4 active, 40 of 40 PUTs were confirmed under `read-only: a rollback has stopped the writes`. The return of the crashed node undid about half, as in N912.

**Cause.** A fence stops writes only since version 5, because replicas of both releases must apply a command alike. The status claimed it regardless.

**What changed.** The status is `degraded` then, and says that writes may be undone.

**Fix.** Before the finalization, a rollback [announces](n915-interrupted-promotion-applies-later.md) each shard's installation to its other replicas. That changes no applied command, so it needs no finalization.
A check in the leader would have kept the shard readable, but has to decode each command's mutations. After the finalization the fence suffices, and nothing is announced.

**Replicas of version 4** know neither mechanism, but they halt through their log at a mark that their history lacks, until a new epoch. If they are a shard's majority, the gateway sends its leader such a mark,
and waits for the halt before it suspends the shard. That follows the control group's replacement, so a rollback that is refused halts nothing. With fewer such replicas, the announcements deny the rest a quorum.
Refusing the rollback would have removed the way back from a failed upgrade.

**Cost.** After an interruption such a shard answers no reads either, and is reported as lost. The operator repeats the rollback, or ends it with a restore, which ends the running jobs and does not check for objects of undone buckets.

**Limits.** A gateway of version 4 runs that release's rollback. Version 4 also applies the commands after a halt, so a replica that lags may confirm those that it proposed before it had applied the halt.

**Tests.** `TestInterruptedRollbackStopsTheWritesBeforeTheFinalization` and `TestInterruptedRollbackStopsTheWritesOfVersion4Replicas`, on real processes.
