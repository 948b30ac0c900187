# N1200: an interrupted rollback undoes the revocation of a key that it does not suspend (open)

**Found by** the model developer of the fix of [N1155](n1155-revocation-during-a-rollback.md), as its limit. It was shown in one process only.

**Symptom.** An issued key is revoked while the node that has installed the control group's backup is paused. When that node returns, the key works again. By the code, so does the key that ran the rollback.

**Cause.** That of N1155. These keys are not suspended, so the check at `resume --all` never covers them.

| Option (reasoned) | Why it was not built |
| --- | --- |
| Suspend them too | No key would be left to end the rollback |
| Each gateway repeats the revocations that a new epoch lacks | The key works until that commits, and for good if the gateways restart first. For the operator's key, a gateway with an old map would revoke a valid one |

**Test.** `TestKnownBugRollbackUndoesALateRevocationOfAnIssuedKey`.
