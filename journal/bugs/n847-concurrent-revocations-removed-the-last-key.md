# N847: two revocations removed a user's last key

**Found by** a model tester of the clients, with `xargs -P 2`.

**Symptom.** A user revoked both of its keys at once. Both commands succeeded, and the user had no key.

**Cause.** The gateway checked its map and then proposed, so each request saw the other's key.

**Fix.** The command names its requester, and the control group checks when it applies it. A suspended key no longer counts as the remaining one, which was the same lockout after a recovery.
Until the upgrade is finalized, the gateway runs that check on its own map, because replicas of version 4 would apply the command.

**Cost.** The check scans the keys once, like the one for the last administrator.

**Tests.** `TestUserKeepsItsLastKey`, `TestConcurrentRevocationsKeepTheLastKey`.
