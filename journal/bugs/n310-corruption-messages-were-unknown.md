# N310: some messages of corruption were unknown

**Found by** a model tester of jobs.

**Symptom.** A script succeeded with 1,000 of 6,000 reads although bwa had reported a wrong checksum. So did Python on a corrupt `.xz` or `.bz2`, and `bcftools concat --naive` on a truncated VCF.

**Cause.** The runner did not know these messages.

**Fix.** They count. That of Python's bz2 counts only for a map's `.bz2` input, since any other format causes it too.
Cost: a script that ignores any other read error of bwa fails too. Other unknown messages stay a part of K11.

**Test.** `TestCorruptionThatALibraryReportsFailsAScript`.
