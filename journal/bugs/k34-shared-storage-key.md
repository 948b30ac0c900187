# K34: the storage nodes' key could not be revoked

**Found by** a model's review of the docs, which stated the limit.

**Symptom.** A removed node's `node.key` worked until the CA was replaced, which stops the cluster and changes every client's `ca.crt`.

**Cause.** Nodes accepted every certificate of the CA.

**Fix.** Partial. `node.crt` has a generation, and `ca.crt` the lowest accepted one, so `admin cert rotate-node` and `revoke-node` replace the key in a running
cluster. The minimum is not in the cluster map, because a restore would undo it there. Refusing a removed node's name would achieve nothing: a peer states its
own name.

Version 4 gave each node [its own certificate](../node-authorization.md), and version 5 [issues no shared one](k34b-new-cluster-had-a-shared-key.md).

**Still open (K34a).** A node's own key reads every object and job, and can falsify its tasks' results. A node needs each of these calls for keys that no server can predict:

| Call | Used for | Why the server cannot refuse it today |
| --- | --- | --- |
| `metadata.Lookup`, `Scan` | A task's inputs, sidecars and shuffle, and the comparison of the node's copies | Only the scheduler knows which node runs which job |
| `blob.Read*` | Inputs on other nodes, and repair | A store knows neither a copy's present key nor who repairs it |

By reading, restricting one of the two gains nothing: a lookup returns the outputs that lie in records, and a copy's ID is its writer and a sequence number, so a store can be read without a lookup.
A fix needs signed, expiring grants from the schedulers and the shards' repair, checked on each read, with their renewal and a rolling introduction. That is a new protocol, and was not built.
Even then a node reads the inputs of every task that it gets. A false result shows only if each task runs twice, and commands need not be deterministic.

**Cost.** None.

**Test.** `TestRevokedNodeKeyIsRefused` and, on real processes, `TestNodeWithARevokedKeyCannotJoin`; `TestKnownBugStorageNodeReadsAnObjectThatItDoesNotHold` shows the rest.
