# N213: tested library damage failed the task (partly open)

**Found by** a model tester of the fixes of N179 and N193, which caused it.

**Symptom.** `samtools view || echo damaged` failed in an exported function, and so did `gzip -t || samtools view -H`. A reducer failed if it copies a log with htslib's messages to stderr.

**Cause.** Neither of those tests recorded its failure. For a reducer, the runner does not know whether any input is compressed.

**Fix.** Both now record it. The node drops a reducer's library failure if its stdin and its files are text and no file or asset has a compressed name, as for a map over text.
Cost: a search for a NUL byte in a reducer's stdin.

Still open: a quoted message beside a compressed input or asset. Ignoring a message that also occurs in stdin was rejected (reasoned): a map's log and its truncated file often arrive together, and their merge would succeed.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`, `TestReducerOfTextMayQuoteALibraryMessage`, `TestKnownBugReducerFailsForAQuotedLibraryMessage`.
