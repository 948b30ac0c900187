# N77: a read error could panic a metadata node

**Found by** a model's review of the code.

**Symptom.** Shown only by the test: a nil dereference in `Apply`, which a replay would repeat.

**Cause.** After a read error all rows appear absent, so a waiting mutation had no blocking hold.

**Fix.** `listWaiters` skips it, and `Apply` returns the read error.

**Cost.** None.

**Test.** `TestReadErrorWhileAMutationWaitsDoesNotPanic`.
