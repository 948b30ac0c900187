# N226: a full restore revived a removed job's intermediate outputs

**Found by** a model tester of the fix of [N219](n219-restore-revived-intermediates.md).

**Symptom.** After the restore of a backup from before a `job rm`, the status stayed `unavailable`. The documented remedy, deleting what fsck shows, is refused for hidden objects.

**Cause.** The job's record returned to the backup too, so the sweep keeps its outputs.

**Fix.** After it has applied a backup, the gateway deletes those hidden objects of ended jobs for which every holder reports an absent copy. That hides no loss, unlike the same for
[users' objects](k7-restore-revived-keys.md): a quota may evict them at any time. On real processes, `--reuse` and `job retry` then ran those tasks again, and still reused the outputs of a job that was not removed.

**Cost.** One lookup and one or two checks for each such object, in the background, for at most 10 minutes.

**Still open.** A job that was running at the backup keeps its records, as does one whose holders do not answer or whose check is interrupted. The remedy is `job cancel` and `job rm`.

**Tests.** `TestRestoreEvictsTheLostIntermediateOutputsOfAnEndedJob`, `TestOnlyIntermediatesWithoutAnyCopyAreEvicted`, `TestKnownBugRestoreRevivesTheIntermediateOutputsOfARemovedJob`.
