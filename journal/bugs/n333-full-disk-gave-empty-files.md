# N333: a full disk gave empty files (partly open)

**Found by** a model tester of faults.

**Symptom.** While another program filled a node's disk for 5 s, Python's `json.dump(x, open(path, "w"))` exited 0, and the job published empty files.

**Cause.** The runner looked at the free space only for a task with over 1 MiB of scratch, which none can reach on a full disk.

**Fix.** Each check of a task with processes, and its end, discard the attempt if under 1 MiB or no inode is free. The task moves to another holder.
Cost: a `statfs` for each. A task that writes nothing is discarded too, since a failed creation leaves no trace; it fails with `OutOfSpace` if all its holders stay full, and a reducer can with one full node ([N345](n345-reducer-returns-to-a-full-node.md)).

Still open: a disk that fills and is freed again between two checks, or that refuses writes for another reason, such as a quota. The kernel keeps no count of a process's failed writes.

**Test.** `TestFullDiskDiscardsTheAttempt`, `TestKnownBugDiskThatIsFullBetweenChecksIsMissed`.

This describes version 3. [Version 4](../node-health.md) replaces it.
