# N888: sync skipped an object without an intact copy

**Found by** a model tester of the clients.

**Symptom.** After `no copy is intact`, a `sync` of the originals exited with 0, and the object stayed unreadable.

**Cause.** `sync`, `--skip-identical` and the upload of assets compared only the object's record.

**Fix.** An object counts as present only if a node confirms a copy. Damage that no read or scrub has met yet is still unknown.

**Cost.** One request for each existing object, where a listing sufficed up to 1 MiB. A `sync` of 5,122 unchanged files of 20 KiB to a local cluster, in three alternating runs on four busy cores, went from 0.33, 0.30 and 0.43 s to 1.29, 1.26 and 1.22 s;
their upload takes 2.1 s. Asking only for objects of over 1 MiB avoided that cost, but left the bug for all others.

**Test.** `TestSyncReplacesAnObjectWithoutAnIntactCopy`.
