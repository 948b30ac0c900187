# N774: sync deleted an excluded link

**Found by** a model tester of the clients. The upload took the link for a directory, and the deletion did not.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
