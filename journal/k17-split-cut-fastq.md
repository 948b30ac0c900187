# K17: `--split` cut FASTQ records

**Found by** the project's own review, and reproduced by a model tester.

**Symptom.** Without `--record-lines 4`, pieces began inside records, and `awk 'NR % 4 == 2'` gave a wrong count.

**Cause.** The default was one line for every input.

**Fix.** The default is four lines for an input that starts like FASTQ. Each piece of such an input must then start with `@` and have `+` on its third line; otherwise the input fails and names `--record-lines`.
That catches wrapped records, and blank lines between concatenated files. A given `--record-lines` is obeyed as before.

**Cost.** FASTQ gets the count of its lines, as with `--record-lines 4`.

**Still open.** A header line reaches only the first piece, so `tail -n +2` drops a row of each other piece. Repeating the header would make `wc -l` and `cat` wrong instead, and nothing tells a header from a row.

**Tests.** `TestSplitNeverCutsFASTQByDefault`; `TestKnownBugSplitGivesTheHeaderToOnePiece`.
