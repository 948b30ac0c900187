# N880: sync deleted another download's partial file

**Found by** a model tester of the clients. It showed in reading the pattern of such names.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
