# N268: a truncated CRAM still passed with a region, and in a reducer

**Found by** a model tester of the fix of N250, which was incomplete.

**Symptom.** A script's `samtools view a.cram chr1 | wc -l` succeeded with a short count, and so did any such script in `--reduce-files`.

**Cause.** Each subcommand has its own message, and they counted only in a map.

**Fix.** Those of a region, `merge`, `idxstats` and `markdup` count too, and all count in a reducer and in `--init`. That of `collate` is too general, and stays a part of K11.
Cost: a script that cuts a stream itself, as in `samtools fastq | head -3 | samtools view`, fails on an intact CRAM, as it does with a decompressor.

**Test.** `TestDamagedCRAMFailsInAScript`.
