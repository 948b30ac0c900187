# N11: a late attempt took effect in a recreated bucket

**Found by** a model tester of request histories.

**Symptom.** A DELETE whose retry had been answered deleted a new object after its bucket was deleted and created again.

**Cause.** Keys are hashed with the bucket's ID, so the late attempt went to a shard without its fence.

**Fix.** Shards record the latest signing time of each bucket's writes, and a deletion passes it on to the next bucket of that name. A first attempt that was signed no later, or a retry within 45 minutes of it,
first reads every shard, and gets 503 if one has a fence from another bucket. Other writes pay nothing. Refusing every attempt that was signed before the bucket's creation would compare two clocks, and fail a client whose clock is behind.

**Test.** `TestAPI/recreated_bucket`.
