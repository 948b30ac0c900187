# N152: `--split` took awk that uses the header for a line filter

**Found by** a model tester of the fix of [N140](n140-right-results-were-refused.md).

**Symptom.** Sums were wrong for `seen++ {...}`, and for programs that find a column by its name.

**Cause.** The pattern knew only `NR`, `next` and marked headers.

**Fix.** A field that a variable selects, a counter in a condition and `split($0, ...)` now also count as a use of the header. Such programs need `--record-lines 1` on an input that has one.
A pattern cannot find every program that keeps state, so [K17](k17-split-cut-fastq.md) stays open for the others.

**Test.** `TestIgnoresHeader`.
