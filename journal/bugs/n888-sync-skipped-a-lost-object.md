# N888: sync skipped an object without an intact copy

**Found by** a model tester of the clients.

**Symptom.** After `no copy is intact`, a `sync` of the originals exited with 0, and the object stayed unreadable.

**Cause.** `sync`, `--skip-identical` and the upload of assets compared only the object's record.

**Fix.** An object counts as present only if a node confirms a copy. Damage that no read or scrub has met yet is still unknown.

**Cost.** One request for each existing object, where a listing sufficed up to 1 MiB. A `sync` of 5,122 unchanged files of 20 KiB to a local cluster, in three alternating runs on four busy cores, went from 0.33, 0.30 and 0.43 s to 1.29, 1.26 and 1.22 s;
their upload takes 2.1 s. Asking only for objects of over 1 MiB avoided that cost, but left the bug for all others.

**Batches.** That request, with its signature and two calls to nodes, was the whole slowdown. `POST stat/confirmed` now takes the keys of all concurrent comparisons, and sends one call to each node.
A key that it does not confirm is asked for singly, which also covers a gateway of version 4 and a read-only key. For 20,000 unchanged files of 6 KB, with the client and a local cluster on three cores, alternating:

| Client | Seconds |
| --- | --- |
| Version 4, which only lists | 0.63, 0.72, 0.87 |
| A request for each object | 6.26, 6.67, 5.96 |
| Batches | 1.91, 2.12, 1.69 |

The single requests were measured against the new gateway, where they wait for both copies. With a paused storage node the batches took 2.0 s.
What remains is a second read of each record, since a listing has no copies, and the nodes' checks. A listing that confirms would save the first, for a new shape of the shards' answer.

**Test.** `TestSyncConfirmsObjectsInBatchesOrSingly`, `TestSyncReplacesAnObjectWithoutAnIntactCopy`.
