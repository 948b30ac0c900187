# N311: a mangled integer passed beside a unit

**Found by** a model developer, on nodes whose awk is Debian's mawk 1.3.4-20200120.

**Symptom.** `printf "%dbp"` printed `2147483647bp` for 48,000,000,000, and the job succeeded with a warning.

**Cause.** The search of the output required the number to be a whole word.

**Fix.** Any neighbor but a digit is accepted, except for a number without a fraction, such as `3e+10`: base64 has one in about 15 MB (computed). That form stays a part of K14.
Cost: without gawk, a task that names awk also fails if such a word is right.

**Test.** `TestMangledIntegerFinderIgnoresWriteBoundaries`.
