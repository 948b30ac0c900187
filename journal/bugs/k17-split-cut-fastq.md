# K17: `--split` cut FASTQ records

**Found by** the project's own review, and reproduced by a model tester.

**Symptom.** Without `--record-lines 4`, pieces began inside records, and `awk 'NR % 4 == 2'` gave a wrong count.

**Cause.** The default was one line for every input.

**Fix.** The default is four lines for an input that starts like FASTQ. Each piece of such an input must then start with `@` and have `+` on its third line; otherwise the input fails and names `--record-lines`.
That catches wrapped records, and blank lines between concatenated files. A given `--record-lines` is obeyed as before.

**Cost.** FASTQ gets the count of its lines, as with `--record-lines 4`.

**The header.** It reached only the first piece, so `tail -n +2` dropped a row of each other piece. Repeating it would make `wc -l` and `cat` wrong instead. Without `--record-lines`, an input of several pieces now fails if it may have one
(VCF, GFF, SAM, FASTA, a table with column names) and a map may depend on it. A map that starts by skipping a line fails on any input.
The first version refused such inputs for every map, which broke correct jobs such as `wc -l` and `grep -vc '^#'`; now known line filters pass. The cost is that a script needs `--record-lines 1`.

**Still open.** No fix exists for a script that skips a header which looks like its rows, as in one column of words: the same bytes are also a file without one. The patterns for awk and sed can miss a program that keeps the first line in a variable.

**Tests.** `TestSplitNeverCutsFASTQByDefault`, `TestSplitRefusesAHeaderByDefault`, `TestCheckHeader`, `TestIgnoresHeader`; `TestKnownBugSplitMissesAHeaderThatLooksLikeARow`, `TestKnownBugSplitMissesAnIndirectUseOfTheHeader`.
