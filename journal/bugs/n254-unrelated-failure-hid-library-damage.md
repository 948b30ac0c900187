# N254: a failed `rm` or a missing program hid a library's report of damage

**Found by** a model tester of the fix of N213. It is a part of K11.

**Symptom.** After `rm old || true`, `module load x || true`, or `if $VERBOSE` in an exported function, `bcftools query` succeeded on a truncated VCF with 7,997 of 20,000 variants.

**Cause.** Any tested failure of a program excused the library's message. In an exported function, a predicate in a variable counted as a program.

**Fix.** A program that never ran (status 126 or 127), a plain utility and such a predicate excuse nothing. Only tasks whose stderr reports damage are affected.

Still open in K11: a tested program that could have found the damage and failed for another reason, as in `python3 -c 'import pysam' || ...`.
Excusing only the messages of that program's own time was rejected (reasoned): the runner reads stderr later, and `gzip -t || samtools view -H` prints them afterwards on purpose.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`, `TestKnownBugLibraryDamageWithoutAMessagePasses`.
