# N1242: before the finalization, listed files gave 404

**Found by** a model tester of the upgrade, as a lead.

**Symptom.** On upgraded nodes with format 4 still active, `job results` of a running job listed files that did not exist yet.

**Cause.** [N895](n895-result-counted-before-its-files.md)'s query waited for format 5. It needed no gate: a replica of version 4 ignores the new field, and answers without files.

**Fix.** The gate is deleted. While a shard's leader or the gateway still runs version 4, that version's behavior remains, as with its other bugs.

**Cost.** That of N895, from the upgrade on.

**Test.** `TestListedFilesExistBeforeTheFinalization`. It cannot force a listing between a commit and its links, so it can miss the bug, but not report a false one.
