# N140: the new refusals rejected right results

**Found by** a model tester of the fixes of [K12](k12-latin1-records-merged.md) and [K17](k17-split-cut-fastq.md).

**Symptom.** `wc -l` over a split VCF or `.tsv`, one binary piece without any join, and the Latin-1 name `Zoë` all failed.

**Cause.** The check for a header ignored the command, a piece was judged before another followed, and one unusual byte in three counted as doubt.

**Fix.** Line filters pass, a piece is judged only if there is a join, and a single unusual byte is text. A binary piece of two or three bytes now passes for text more often.

**Tests.** `TestSplitRefusesAHeaderByDefault`, `TestJoinRefusesPiecesThatCouldBeBinary`.
