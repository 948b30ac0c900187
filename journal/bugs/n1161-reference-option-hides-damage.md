# N1161: a reference option of zstd hid truncated inputs

**Found by** a model tester of the fix of N391, which caused it and is undone. [N391](n391-zstd-patch-counts-as-damaged.md) has the cases and their cause.

**Test.** `TestReferenceOptionOfZstdHidesNoDamage`.
