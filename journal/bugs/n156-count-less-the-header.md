# N156: `--split` accepted a count less the header

**Found by** a model tester of the fix of [N140](n140-right-results-were-refused.md).

**Symptom.** `awk 'END {print NR-1}'` and `$(wc -l) - 1` subtracted one row for each piece.

**Cause.** Both consist of line filters.

**Fix.** A command that subtracts from `NR`, `$1` or a substitution is none, so it needs `--record-lines 1` on an input with a header. A count in another variable is still missed, as part of [K17](k17-split-cut-fastq.md).

**Test.** `TestIgnoresHeader`.
