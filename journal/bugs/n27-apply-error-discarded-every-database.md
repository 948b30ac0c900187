# N27: one deterministic error in `Apply` emptied every replica

**Found by** a model's review of the code, and shown by injection.

**Symptom.** After one failing command, all five replicas were empty and had no leader. A corrected binary did not bring the shard back.

**Cause.** Every unknown error of the state machine counted as damage of the local database.

**Fix.** Unless Pebble has reported corruption, a replica discards its database only once a peer confirms, within 5 s, that it has applied the same entry.
Otherwise it stops, and keeps the database. An error of `Load` that no damaged file explains fails the start in the same way.

**Cost.** A replica with logical damage whose peers are all unreachable at that moment needs a restart, or is rebuilt elsewhere.

**Test.** `TestApplyFailureOnAllReplicasKeepsEveryDatabase`, `TestApplyFailureOnOneReplicaRebuildsItsDatabase` and `TestLoadFailureKeepsTheDatabase`. The first
replaces a test that required the discard, and keeps its check that no replica answers from an empty state.
