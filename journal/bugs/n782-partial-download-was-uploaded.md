# N782: a partial download was uploaded

**Found by** a model tester of the clients. Each later download of the prefix failed.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
