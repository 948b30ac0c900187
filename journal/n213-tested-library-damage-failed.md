# N213: tested library damage failed the task (partly open)

**Found by** a model tester of the fixes of N179 and N193, which caused it.

**Symptom.** `samtools view || echo damaged` failed in an exported function, and so did `gzip -t || samtools view -H`. A reducer fails if it copies a log with htslib's messages to stderr.

**Cause.** Neither of those tests recorded its failure. For a reducer, the runner does not know whether any input is compressed.

**Fix.** Both now record it.

Still open: the reducer. Undoing N179 would let merges of truncated files succeed, which is worse. Passing the inputs' names to the runner was not built.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`, `TestKnownBugReducerFailsForAQuotedLibraryMessage`.
