# N1180: a resent rollback failed, or undid later writes

**Found by** a model tester's reading of the code, and reproduced in a cluster of one process.

**Symptom.** A rollback was applied, its reply was lost, and the client sent it again. There were two outcomes.

- Usually the resend suspended all groups for 15 s and failed with "has not received backup; repeat the restore". It undid nothing by itself, because an installation consumes its upload. But the command skipped its salvage, and the advised repetition undid the writes since the first attempt.
- If a delayed request had delivered the chunks again, which is one request for a small group, the resend installed them. A write that was confirmed in between then gave 404.

**Cause.** The request named the backup, and not the state that it was to replace.

**Fix.** The plan gives each upload its group's highest term, and the client returns it. If a group has begun a later generation since, the request replaces nothing.
It succeeds if every group has, and each shard's last restore was to this backup. Otherwise it fails, and points to the status.
The generations are compared again after the suspension, for a gateway that pauses after its plan.

| Rejected by reasoning | Why |
| --- | --- |
| Succeed if the shards were last restored to this backup | A deliberate second rollback to it would undo nothing, and exit with 0 |
| Store the invocation ID in the restored shards | A stored shape, which could not precede the finalization |
| Carry the term in the upload's `term`, which version 4's client returns too | A script that builds its uploads from the manifest would get a false success |
| Let the resend install the remaining groups | The first attempt may still be running |

**Limits.** Before the finalization, no shard records its last restore, so the resend fails without a change. Version 4's client omits the term, and gets the first outcome with a message that names the resend.
A gateway of version 4 refuses the new field, which only matters if a rollback moves to it after its plan.

**Result.** On real processes, behind a proxy that drops the reply, the command exited with 1 before the fix. It now exits with 0, salvages, and keeps the later write.

**Test.** `TestResentRollbackUndoesNoLaterWrite`.
