# N891: two kinds of exclusions stopped matching

**Found by** a model tester of the fixes for [N771](n771-sync-deleted-without-proof.md). Neither was released.

**Symptom.** `sync --delete` deleted `raw/a.bam` despite `--exclude 'raw/**/'` or `'*.{bam}'`.

**Cause.** The new translation made the first `raw/**/*/`, and took braces around one item for literal text, as bash does.

**Fix.** `X/**/` matches the directory `X`. Braces around one item match both that item and themselves. A refusal would have broken command lines that work in version 4.

**Cost.** None.

**Test.** `TestExclusionPatterns`, and both forms in `TestSyncMoveAndRemoveFollowTheirModel`.
