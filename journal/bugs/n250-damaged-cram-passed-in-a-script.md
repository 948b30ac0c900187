# N250: a damaged CRAM passed inside a script

**Found by** a model tester of jobs.

**Symptom.** A script's `samtools view "$1" | wc -l` succeeded with 20,000 of 50,000 reads.

**Cause.** The only known message for CRAM was that of a missing EOF marker. For a file that ends inside a container, htslib prints none.

**Fix.** The CRC32 messages count. For a `.cram` input, so do the read errors of samtools, unless a message of htslib explains them: a script may handle a missing reference itself.
Still missed, as part of K11: `samtools depth` and `coverage` print nothing for such a truncation.

**Test.** `TestDamagedCRAMFailsInAScript`.
