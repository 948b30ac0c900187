# N194: `--split` accepted `grep -n` on an input with a header

**Found by** a model tester of jobs.

**Symptom.** `grep -n` and `cat -n` printed the numbers of lines within their piece, while awk's `NR` was refused on the same input.

**Cause.** They counted as line filters with any of those options.

**Fix.** With `-n` or `-b` they are none, and need `--record-lines 1` there.

**Test.** `TestIgnoresHeader`.
