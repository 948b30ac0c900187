# N1153: a recovery accepts a key whose revocation no reachable node knows

**Found by** the model developer of the fix of [N440](n440-recovery-accepted-a-revoked-key.md), as its three limits.

**A cut just after the change: fixed.** Revoking an issued key, or adding an administrator's, was confirmed once both sites had its log entry. The other site normally commits it by itself, after a commit notice.
While the leader's partner is down or slow, it learns of the commit half a round trip after the confirmation. If it was cut off before, it never applied the entry, and accepted the key for a forced removal.
The first test had all replicas running, and so passed without the fix.

The gateway now sends such a command twice. The duplicate changes nothing, but both sites must acknowledge it, and its append carries the commit index of the first.
That costs these commands one more round trip between the sites. It needs no new message, and version 4 treats it as any resend.
Checking the key in the entry that recovers the group was rejected, because the promotion has happened by then.

**Open.** In both cases the survivors' state equals that of a run without the revocation. No fix was built.

| Case | Option | Why it was rejected |
| --- | --- | --- |
| A site is removed while it is cut off, and an issued key is then revoked | Require the removed site for the revocation | No such key could be revoked after the loss of a site |
| | Accept only keys that were issued after the gateway's last contact | It leaves those issued since the cut, which is when operators issue them |
| Every node that runs has lost its disk | Refuse a restore until a storage node has answered | One with an old or empty disk proves nothing, and an empty gateway does not know which exist |

**Tests.** `TestSiteThatIsCutOffAfterAChangeOfRecoveryKeysAppliesIt`; `TestKnownBugRemovedSiteAcceptsARevokedKeyForARecovery` and `TestKnownBugRestoreWithoutStorageNodesAcceptsARevokedKey`.
