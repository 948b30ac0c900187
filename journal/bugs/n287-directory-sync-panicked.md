# N287: a failed sync of a database's directory ended the process

**Found by** a model developer, in the Go test of N271. It was not repeated on real processes.

**Symptom.** The node panicked, which also ended its uploads and tasks. Nothing was lost.

**Cause.** Pebble panics if the sync after a change of its manifest marker fails, and does not call the logger's `Fatalf`.

**Fix.** Every failed directory sync of a database goes to `Fatalf`, as a [failure of the manifest](k28-disk-faults.md) does.

**Cost.** A flush whose directory sync failed used to be repeated. Now the node restarts once its disk works.

**Test.** `TestDiskErrorAtAStartDiscardsNoLastDatabase` no longer omits that operation.
