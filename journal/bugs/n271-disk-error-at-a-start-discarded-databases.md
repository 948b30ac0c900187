# N271: a disk error at a start discarded intact databases

**Found by** a model tester of the fix of [K28](k28-disk-faults.md), which made this older mistake reachable without an operator.

**Symptom.** Every metadata disk failed again while its replicas restarted. All five replicas of a shard discarded their databases, and its objects got 503.

**Cause.** Nearly any error of `pebble.Open` counted as damage, also a failed write.

**Fix.** After an error of the disk, a start discards the database only if a peer in service has applied all that the local log cannot rebuild. Otherwise the start is repeated.
A stopped replica no longer counts as such a peer for [a failed apply](n27-apply-error-discarded-every-database.md) either. An automatic restart also skips no unreadable part of the log; a new process still does.

**Cost.** Such a start waits up to 5 s for a peer.

**Test.** `TestDiskErrorAtAStartDiscardsNoLastDatabase` fails each operation of a start in turn.
`TestDatabaseThatCannotBeOpenedIsRebuiltFromAPeer` and `TestUnreadableSegmentIsDamage` cover the rest.
