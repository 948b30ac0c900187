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

## A storage node's key (K34)

The split above kept users and Raft from storage nodes, but their one shared key could still delete any object: through `blob.DeleteCopies`,
through any shard command, or by storing other bytes under a copy's ID. These nodes run users' code.

Methods were open unless marked, and each new one had to remember that. They are now closed unless marked. These are all that a storage node can call:

| Methods | Limit |
| --- | --- |
| `cluster.Propose`, `ReadMap`, `Watch`, `ReadTopology`, `consensus.marks` | Its own registration, and no credentials. Only these remain for a removed node |
| `cluster.Heartbeat`, `maintenance.Callback`, `job.JoinAssetTree` | They act for the caller's ID, which its certificate proves |
| `blob.Read*`, `CheckCopies`, the leases, `metadata.Lookup`, `Scan`, `job.ReadAsset`, `RunPiece`, `maintenance.ReportDamage` | They change no object |
| `blob.Put`, `WriteChunk`, `Commit`, `Compose`, `Replicate` | They replace no copy |
| `metadata.Propose` | Its own writer's progress, staged files, the replacement of its own copy, and the expiry of an unregistered writer |

A list of operations was not enough. Following each permitted one found four more ways to lose a confirmed write:

- A command may name any writer. With a gateway's writer and a progress that opens an old sequence again, a staged file gets the copies of
  a user's object, and its deletion queues them. The shard now ties a writer to its node, and never reopens a sequence.
- A result carries its writer's progress through the scheduler, with a node that the agent chose. It could decide a gateway's open sequence, whose
  PUT would then succeed without a record. The scheduler now compares that node with the session's.
- A resolution aborts any staged write, also a confirmed one. Storage nodes may send none, so they no longer use parallel commit. A small staged
  file costs one more round trip between the sites, after its task has freed its slot.
- A check that a copy is absent is not atomic with a replication whose source the caller controls. So a store also refuses two callers that create one ID at once.
  Putting the node's ID into each writer ID would have needed no table, but would have left too few random bits.

| Option for the identity | Result |
| --- | --- |
| Each node generates a key, and the map trusts the first that it sees | Rejected. A node must be able to return under its name with an empty disk |
| Refuse the shared key in version 4 | Rejected. An upgraded cluster would have no storage node until 1,200 certificates are distributed |
| An own certificate from the CA, and the shared one until it is revoked | Chosen. A running node picks up its own, so the step needs no restart |

A shared key has all of the limits above, but can claim another storage node's ID, and so move that node's copies to nodes that do not hold them.
With its own key a node can still read everything, lose its own copies, and report wrong results for its tasks.

Revocation was checked only in the handshake (N379). Each node now checks its open connections to storage nodes every 2 s.

The costs, as CPU time on a loaded machine: 1.1 µs on a metadata node for each proposal of a staged file (`BenchmarkAuthorizeStagedFile`), and 55 ns on the scheduler for each result.
The first version compared a proposal with its permitted fields by `proto.Equal`, which took 9.6 µs with a full record. It now compares their encoded sizes.
