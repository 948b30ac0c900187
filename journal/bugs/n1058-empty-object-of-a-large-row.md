# N1058: a row with over 16 objects failed if one was empty

**Found by** a model tester of the clients, with an empty `_SUCCESS` file below a sheet's prefix.

**Symptom.** The task failed with `Internal` after eight attempts, each with a panic in its node's goroutine.

**Cause.** Such a row has its small objects on disk, and verifies each against one checksum for each chunk. An empty copy has no chunk.

**Fix.** The verification of an empty range succeeds. Assets and temporary files have one checksum for the whole file.

**Test.** The case "many objects with an empty one" of `TestTables`.
