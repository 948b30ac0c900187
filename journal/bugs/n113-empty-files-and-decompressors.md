# N113: empty files were misjudged, in both directions

**Found by** a model tester of the fix of K11, as a lead, and a model that compared jobs with plain bash and version 2.

**Symptom.** `zgrep -c X` succeeded with 0 on an input `a.gz` of no bytes, where `zcat` fails. And on an empty *plain* file, `zstdgrep` and a script's
`zcat f || cat f` failed the task.

**Cause.** zgrep calls `gzip -f`, which copies what it does not recognize. Without `-f`, the programs call a file that is shorter than a header truncated.

**Fix.** Below a grep, the task's own empty `.gz` input is damage. A file that the task has made may be a placeholder, and is not. A short file is no damage unless
its name or first bytes promise a compressed format. No cost.

**Test.** `TestEmptyGzipInputFailsZgrep`, `TestShortPlainFileIsNoDamage`.
