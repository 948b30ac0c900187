# N297: an unsorted CRAM counted as damaged

**Found by** a model developer, who compared jobs with version 2. The fix of N268 caused it.

**Symptom.** A script's `samtools idxstats FILE || echo unsorted` failed a map or a reducer with `htslib found its input truncated or corrupt`.

**Cause.** samtools ends with the same message for unsorted reads as for a truncation, and names that cause without htslib's prefix.

**Fix.** Its message for unsorted reads counts as another cause. No cost.

The messages still count in a reducer without a CRAM: samtools prints nothing else when it stops after the first of two concatenated BAMs.

**Test.** `TestUnsortedCRAMIsNotDamaged`.
