# N179: a reducer ignored a library's report of damage

**Found by** a model tester of jobs.

**Symptom.** `bcftools merge` in `--reduce-files` exits 0 on a truncated `.vcf.gz`. The job succeeded with 8,484 of that sample's 20,000 genotypes.

**Cause.** The messages of htslib, Python and Java counted only if the input file's name has a compressed suffix, and a reducer has no input file.

**Fix.** Without an input file they always count, so also in `--init`. Cost: a reducer that copies such a message from a log to its stderr fails, and needs `set +e`.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`.
