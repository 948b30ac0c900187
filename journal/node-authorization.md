# What a storage node may do

**Problem.** All nodes shared one certificate, and a request said for itself whether it wanted the secret keys. So any of the many machines
that run users' code could fetch every secret or propose an administrator. Secrets also lay in clear in each control replica's log and database.

**Which certificates** (all reasoned; only the last was built).

1. One for each node. It would also bind the node's ID, but every new machine would need the CA's key, and an upgrade would touch each of them.
2. One for each role. TLS presents one certificate and a node has several roles. It also separates little: a metadata node can forge a log entry, and a gateway carries out every administrator's command.
3. Two: `node.crt`, which now proves membership only, and `control.crt` for all other roles. The upgrade touches no storage node.

Checking `cluster.Propose` and the map's cursor was our first guess, and is not enough. The same power lay in Raft packets (forge an entry), snapshots (copy the
control database) and promotion, so those methods are refused by certificate too. It also lay in the other direction: a storage node could register under a metadata
node's name with its own address, and serve gateways a forged map. So a storage certificate registers only storage nodes, and a
caller requires the control certificate from every peer that the map gives another role.

**Secrets.** SigV4 needs the secret itself, so a hash does not do. A symmetric key would have to be on the metadata nodes, which install the first key, and those
include the witness, often in a third party's building. With HPKE a replica seals and only gateways open. The public key is in `control.crt`, so the CA vouches
for it, and a wrong file cannot make the leader seal the old secrets to a key that nobody has. The private key derives from the CA's, so
two copies of a configuration directory agree. A gateway opens each secret once.

**What remains.** A storage node reads inputs, commits outputs and repairs copies for all users, so its certificate still reaches every object. Narrowing
that needs a capability for each task, checked by the shards and stores.

**One metadata client.** A shard expires every writer of a live node but the one that the node reports. The resolver and the topology controller each had a
client of their own, so theirs were expired at the next check, with any write in progress. They now share the node's.
