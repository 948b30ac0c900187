# Versions of stored data

**Problem.** Each format had its own version, compared for equality. The shard and the control state returned a plain error for another one, and
any plain error from a state machine meant damage. So a binary that met a later version discarded the database, on every replica at once.
An undecodable control command was worse: it became a rejection, and replicas of two releases would have diverged silently.

**One version or many.** With a version for each format, the identity file cannot say whether the rest is readable, and each pair of
versions is a case to test. We use one number, as Pebble's `FormatMajorVersion` does, and repeat it in each file and database. The repetition
matters: a node rewrites a missing identity file, so that file alone would let version 1 into a migrated directory, where it would discard the shards.
The log's segments, the applied state and the blob store are the places where version 1 does refuse, so all of them carry the new number.

**When the state moves up** (reasoned).

1. Migrate at the start. Replicas start at different indexes, so a migration would have to commute with every old entry that is still to be replayed.
2. A migration entry that rewrites rows. It is deterministic, but its work is not bounded, and a shard serves reads before it.
3. The first command of a higher version raises the state's version, and readers accept old rows. Chosen.

With 3, an old command must write exactly the old rows, because one replica flushed it under the old binary and another replays it under the
new. Otherwise the hourly state hash differs, and the minority is discarded. The upgrade test therefore stops the witness gracefully, kills the other nodes, and
compares their rows after the replay.

**Pebble's own version.** Its error for a later format is an untyped one, like those for damage, so the marker is read before the database is opened.

**The test's old binary.** A stored data directory would work without git history, but it fixes addresses, certificates and pins that expire, and cannot
show that the old binary refuses the new directory. The test builds the release commit instead, and fails in CI if that is impossible.

**Can the comparison fail?** Our first mutant, which wrote one constant row for every command of version 1, survived: the witness also replays the few entries that follow its stop, and
wrote the row too. A mutant that did so only for the first 20 indexes was caught. So the test sees a changed effect on rows that those last entries do not touch in the same way.
