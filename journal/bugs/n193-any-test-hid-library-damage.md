# N193: any tested program hid a library's report of damage

**Found by** a model tester of jobs.

**Symptom.** After `ls F.csi >/dev/null || exit 1`, `bcftools query` succeeded on a truncated VCF with 8,484 of 20,000 variants. So did `samtools view -c || exit 1` on a BAM, and a plain `samtools view -c` on a CRAM, that ends after a block.

**Cause.** The messages were ignored if the text of the command tested any program, whether or not that failed. Those for CRAM were unknown.

**Fix.** They are ignored only once a tested program other than a predicate has really failed; the judge records that. The messages for CRAM and bwa's for gzip count too.
Cost: `A || true` no longer accepts a BAM without its EOF marker if A exits 0; `set +e` does.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`, `TestCRAMWithoutItsEndFailsTheTask`.
