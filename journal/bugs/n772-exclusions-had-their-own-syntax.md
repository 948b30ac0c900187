# N772: exclusions had their own syntax

**Found by** a model tester of the clients. Ranges and named classes matched nothing.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
