# N7: a node with another cluster's configuration joined

**Found by** a model tester of the operator's tools.

**Symptom.** After a change of the CA, a gateway started with the `cluster.toml` of the second `mobula init`. It answered 404 for half of the objects, and
confirmed writes that no other gateway found.

**Cause.** The shard of a key came from the file's shard count, and only an existing data directory was compared with the file.

**Fix.** The handshake compares the cluster ID and the shard count, so no call passes between such nodes. A node that has not joined exits with both values once
it has met one that has. A node also adopts no map or saved topology with other values. No cost.

**Test.** `TestNodeWithAnotherClusterConfigurationExits`.
