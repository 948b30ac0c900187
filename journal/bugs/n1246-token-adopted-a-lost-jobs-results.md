# N1246: a token adopted the results of a lost job

**Found by** a model tester of the operator's tools.

**Symptom.** One shard was restored from a backup, and a later job's record was lost with it. Its inputs were overwritten, and it was submitted again with its `--token`. It succeeded with 5 outputs of the old inputs and 7 of the new ones.

**Cause.** The ID derives from the token, and the intact shards still had that ID's results, which the new scheduler took for its own. A restore fences the ID, but only against a commit, and a shard that had all its results got none.

**Fix.** A shard refuses to open an ID that it has known since before its last restore, and the submission asks for a new token. If the token's record exists, the submission returns that job as before.

| Rejected | Why |
| --- | --- |
| The gateway counts the ID's results first | One more query of all shards for every submission |
| The first scheduler fails if it finds results | Its successor cannot tell, if it dies first |
| Delete the old results | Their outputs may be the only ones |

**Cost.** None, since the entry reads that state anyway. The refusal changes what an entry does, so it waits for format 5. Until the finalization, version 4's behavior remains.

**Test.** `TestTokenFromBeforeARestoreStartsNoOtherJob`. On real processes, 1 to 4 jobs of each run were wrong before, and none of 8 afterwards.
