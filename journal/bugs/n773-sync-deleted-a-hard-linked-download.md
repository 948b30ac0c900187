# N773: sync deleted a download with two links

**Found by** a model tester of field reports. All four files of a linked directory were deleted.

See [N771](n771-sync-deleted-without-proof.md) for the cause, the fix and the test.
