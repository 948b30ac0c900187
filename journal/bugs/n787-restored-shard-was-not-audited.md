# N787: a restored shard was not audited

**Found by** a model tester of the operator's tools.

**Symptom.** After a rollback to a backup from a site's removal, half of the objects stayed in one site, by the code for up to 7 days.

**Cause.** A node that had led the shard kept its audit's schedule, because the map's policy had not changed. The same held for second copies, and for 10 minutes for the copies on leaving nodes.

**Fix.** All scans of a shard are due again when the generation in its leader's term changes.

**Test.** `TestLeaderAuditsItsShardAgainAfterEachRestore`.
