# K34: the storage nodes' key could not be revoked

**Found by** a model's review of the docs, which stated the limit.

**Symptom.** A removed node's `node.key` worked until the CA was replaced, which stops the cluster and changes every client's `ca.crt`.

**Cause.** Nodes accepted every certificate of the CA.

**Fix.** Partial. `node.crt` has a generation, and `ca.crt` the lowest accepted one, so `admin cert rotate-node` and `revoke-node` replace the key in a running
cluster. The minimum is not in the cluster map, because a restore would undo it there. Refusing a removed node's name would achieve nothing: a peer states its
own name.

Still open: all storage nodes share one key, with which any object can be read, changed and deleted. Narrowing that needs a certificate for each node, and
signed permissions for each task's inputs and outputs. That was not attempted.

**Cost.** None.

**Test.** `TestRevokedNodeKeyIsRefused` and, on real processes, `TestNodeWithARevokedKeyCannotJoin`; `TestKnownBugStorageCertificateDeletesAnotherNodesCopy` shows the rest.
