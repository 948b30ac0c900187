# N775: an exclusion started with the source's path

**Found by** a model tester of field reports. The objects that it was to protect were deleted.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
