# N251: `--split` refused awk programs that see only their row

**Found by** a model tester of jobs. The fix of K17 caused it.

**Symptom.** `print $4">"$5`, `$6<30 {next}`, `!/#/`, `$1 !~ "^#"` and `-v s="$sample"` were refused on a VCF.

**Cause.** They matched the patterns for a header's marker, for `next` and for a field that a variable selects.

**Fix.** These forms count as harmless, except the last, which caused [N267](n267-split-accepted-header-values-in-awk.md). Others with such a string or `next` still need `--record-lines 1`.

**Test.** `TestRowWiseAwkIgnoresTheHeader`.
