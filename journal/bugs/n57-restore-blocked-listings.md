# N57: a restored bucket could not be listed

**Found by** a model tester of the operator's tools.

**Symptom.** Listings got 503 and the salvage hung, after a restore that revived a removed node.

**Cause.** A staged write of the backup had been overwritten and collected since. One node lacked its copy and the removed one was silent, so no probe could decide it.

**Fix.** That of [N14](n14-restore-dropped-staged-writes.md): the restore decides these writes.

**Test.** `TestRestoreFinalizesAStagedWrite`.
