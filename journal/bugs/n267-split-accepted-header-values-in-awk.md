# N267: `--split` accepted a header's value in `awk -v`

**Found by** a model tester of the fix of [N251](n251-split-refused-row-wise-awk.md), which caused it.

**Symptom.** A map read a VCF's samples into a variable for awk, and 72,115 of 100,000 rows were wrong.

**Cause.** Any `-v NAME="$variable"` counted as harmless, although not every way to read the header is recognized.

**Fix.** That exemption is removed.

**Cost.** `-v s="$sample"` needs `--record-lines 1` on such an input again, wherever the value comes from.

**Test.** `TestValueFromTheHeaderNeedsIt`.
