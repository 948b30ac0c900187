# N141: `--split` missed rows of column names

**Found by** a model tester of the fix of [K17](k17-split-cut-fastq.md).

**Symptom.** `tail -n +2` dropped rows of a table with a quoted comma, with R's row names, or with 12,000 columns.

**Cause.** The check needed two whole lines with equally many separators.

**Fix.** The first line alone gives the separator, and a map that starts by skipping a line fails whatever the input. Scripts over prose with a comma in its first line now need `--record-lines 1`.

**Tests.** `TestCheckHeader`, `TestSplitRefusesAHeaderByDefault`.
