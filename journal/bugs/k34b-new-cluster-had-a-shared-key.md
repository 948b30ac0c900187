# K34b: every new cluster had a key that posed as any storage node

**Found by** a model's inventory of the known bugs.

**Symptom.** `mobula init` wrote `node.key`, and a storage node without its own pair used it with a warning. The key was valid even where no node used it. Its holder could claim each node's ID in turn, and so lose every copy.

**Cause.** [Version 4](../node-authorization.md) added the own certificates, and kept issuing the shared one, although only upgraded clusters need it.

**Fix.** `init` no longer issues it, and `rotate-node` cannot create the first. A storage node without a certificate exits, and names the command and the files. One that has `ca.key`, as in `dev up`, still issues its own.

| Option | Result |
| --- | --- |
| Refuse the shared key after `upgrade finalize` | Rejected. The handshake precedes the map, a restore could undo the flag, and every node that lacks its pair would drop out at once |
| `init --storage-node NAME` | Not built: `issue-node` does the same, also for later nodes |

**Cost.** One more command for a new cluster. An upgraded one keeps its key until step 6 of the changelog.

**Tests.** `TestNewClusterHasNoSharedKey`, and `TestStorageNodeOfANewClusterNeedsItsOwnCertificate` on real processes. The two tests of the shared key now issue it themselves.
