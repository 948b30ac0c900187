# N103: one damaged inode marked an intact store as failed

**Found by** a model tester of the fix of N3.

**Symptom.** With the inode of `blobs/health` damaged, the node reported a failed disk, and all its copies were repaired elsewhere.

**Cause.** The disk's check used one file.

**Fix.** After an error it tries a second file. No cost on a working disk.

**Test.** `TestDamagedHealthFileIsNoDiskFailure`.
