# N316: the forced removal of a dead site revives revoked keys

**Found by** a model tester, with a history checker.

**Symptom.** A key was revoked while west was cut off. East and the witness died, and after `site remove east --force` the key worked again. The plan did not mention that.

**Cause.** A revocation needs only a majority, so that it works while a site is lost. East and the witness form one.

No surviving node has received the revocation, so the survivor's state equals that of a run without it. Requiring both sites would prevent the revocation of a leaked key during an outage.

**Fix.** Version 4 [suspended the keys](../access-after-recovery.md), but its documented `key resume --all` revived the revoked ones. Now `--all` and `--user` resume only keys that the recovery has verified, and any other must be named.
A restore verifies them if every gateway has a map in memory that is no later than the one from which it repeats the revocations. Each revocation is confirmed through a gateway, which then has it.
A key that an earlier recovery left unverified stays so. A forced removal verifies none.

| Option | Result |
| --- | --- |
| Remove `--all` | Rejected. A rollback of a running cluster knows every revocation, and its operator would name all keys for nothing |
| Trust the gateways' saved maps | Rejected. A gateway's disk can return to the same snapshot as the metadata |
| Save the version of the last revocation with the topology | It would keep `--all` after a restart of all nodes. Rejected: every revocation would reject concurrent topology changes, and storage nodes that are down would make an old version look current |
| Replay the audit logs | Rejected. They lie on the same disks as the saved maps, and may have gaps |

Grants and memberships whose revocation was undone return with their user's key. The plan and the refusal say so.

**Cost.** A restore calls each gateway once, for at most 3 s. After a restart of any gateway the operator names the keys.

**Tests.** `TestResumingAllKeysRevivesNoRevokedOne`, `TestKnownMapIsCompleteOnlyIfEveryGatewayHasReadIt`, `TestForcedRemovalSuspendsAKeyWhoseRevocationItUndoes`, and `TestRestoreKeepsAKeyRotationThatItsGatewayKnows` for `--all`.
