# N345: a reducer returns to a full node (open)

**Found by** a model tester of the fix of N333, which widened it from a disk without free space to one with under 1 MiB.

**Symptom.** A reducer fails with `OutOfSpace` after 8 attempts on one node, although three others have space.

**Cause.** A fault moves a task only by removing a holder. A reducer has none and goes to the least loaded node, which is the one that discards every attempt.

**Fix.** None was tried. A task could remember its last faulty node, and `assignUnplaced` avoid it. The fix of N333 stays, since that bug gave wrong outputs.

**Test.** `TestKnownBugReducerReturnsToAFullNode`.

This describes version 3. [Version 4](../node-health.md) replaces it.
