# N19: a retried change of the cluster map executed again

**Found by** a model tester of request histories.

**Symptom.** One `key add` made two keys, `user add` and CreateBucket got 409 against themselves, and a suspension of versioning undid another client's confirmed enable.

**Cause.** A retry voided the future commands of earlier attempts, and never read their outcome.

**Fix.** A successful change retains its outcome under the invocation ID, which answers every other attempt. The outcome names a created key, and the gateway returns that key's secret from the map.
A gateway that finds a name absent or taken asks for such an outcome before it answers 404 or 409, which costs that refusal one commit.

**Test.** `TestAPI/resent_map_changes`.
