# N440, N379: a recovery accepted a revoked key

**Found by** model developers, as the limits of [access after a recovery](../access-after-recovery.md).

**Symptom.** An administrator's key was revoked while west was cut off. Its holder ran `site remove east --force` in west, which left that key as the only unsuspended one (N440).
The revoked key of `administrator.toml` ran a restore if no running node had seen the revocation, and an issued key could not be revoked at all (N379).

**Cause.** A gateway without a current map accepted every key of which it knew no revocation. But a revocation needs only a majority, so that absence proves nothing.

**Fix.** Such a gateway now needs a reason why it cannot have missed one (`Member.CanRecover`).

- An issued key is revoked in both sites. It has no row, so the settings list it, and every node saves those with the topology.
- The initial key cannot be revoked while it is the only administrator's key, and adding another needs both sites. The settings say whether there is one.
  The gateway must also have `administrator.toml`, which the deployment guide gives to no gateway, because a site that the other has removed learns nothing more.

| Option | Result |
| --- | --- |
| Only issued keys | The simplest. Rejected, because every recovery of a local cluster would need its directory, although its only key cannot be revoked |
| Revoke administrators' keys in both sites | Rejected. A leaked key could not be revoked during an outage |
| Trust the gateway's `administrator.toml` alone | Rejected. A copy of the whole directory on each node would leave N440 as it was for the initial key |
| One time before which all issued keys are void | Bounded, but it would end the key of whoever revokes, and a mistyped ID would end all keys for years |
| Refuse with 403 | Rejected. A plain `site remove` during an election, or at a gateway that is cut off, must be retried. So the advice appears after the client's 20 s of retries |

**Limits.** Diverged halves know none of each other's changes, and a total loss with no running storage node leaves nothing that knows. See [N1153](n1153-recovery-cannot-know-of-a-revocation.md), which also closed a third gap.

**Cost.** A command that changes keys scans them once. A request with an issued key searches the list.

**Tests.** `TestSurvivorRecoversWithNoKeyWhoseRevocationItMayHaveMissed`, `TestInitialKeyRecoversOnlyWhileItIsTheOnlyAdministratorKey`, `TestRevocationOfAnIssuedKeyOutlivesTheControlGroup`, `TestRevocationOfAnIssuedKeyIsConfirmedOnlyInBothSites`.
