# N924: before the finalization, a failed rollback still takes effect later (open)

**Found by** a model tester of the fixes to backups.

**Symptom.** With version 4 active, 40 of 40 PUTs were confirmed under `read-only: a rollback has stopped the writes`. The return of the crashed node undid about half, as in N912.

**Cause.** A fence stops writes only since version 5, because replicas of both releases must apply a command alike. The status claimed it regardless.

**What changed.** The status is `degraded` then, and says that writes may be undone.

**Why it is open.** A check in the leader would miss the leaders of the earlier release, and was not tried. Refusing the rollback would remove the way back from a failed upgrade.

**Test.** `TestKnownBugRollbackStopsNoWriteInVersion4`.
