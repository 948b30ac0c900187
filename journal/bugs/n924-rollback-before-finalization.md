# N924: before the finalization, a failed rollback still takes effect later (partly fixed)

**Found by** a model tester of the fixes to backups.

**Symptom.** With version 4 active, 40 of 40 PUTs were confirmed under `read-only: a rollback has stopped the writes`. The return of the crashed node undid about half, as in N912.

**Cause.** A fence stops writes only since version 5, because replicas of both releases must apply a command alike. The status claimed it regardless.

**What changed.** The status is `degraded` then, and says that writes may be undone.

**Fix.** Before the finalization, a rollback [announces](n915-interrupted-promotion-applies-later.md) each shard's installation to its other replicas. That changes no applied command, so it needs no finalization.
A check in the leader would have kept the shard readable, but has to decode each command's mutations. After the finalization the fence suffices, and nothing is announced.

**Still open** for replicas on nodes that run version 4: they know neither mechanism. Refusing the rollback would remove the way back from a failed upgrade.

**Tests.** `TestInterruptedRollbackStopsTheWritesBeforeTheFinalization`, on real processes, and `TestKnownBugRollbackStopsNoWriteInVersion4` for the rest.
