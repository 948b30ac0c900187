# N290: a conda environment's decompressor had no monitor

**Found by** a model tester of jobs.

**Symptom.** After `source activate qc`, a script's `zcat | wc -l` succeeded on a truncated input, with 92,762 of 200,000 lines.

**Cause.** Monitors covered only the decompressors on the tasks' initial `PATH`.

**Fix.** They also cover those in each tool directory's `envs/NAME/bin`, and a link's target such as `pigz-2.8`. Checked with conda-forge's gzip, pigz, bzip2, xz, zstd and lz4.
Cost: a mount for each, when a sandbox is created. With 200 environments of nine decompressors, ten consecutive jobs of one task took 6.7, 4.2 and 4.9 s on a busy machine, against 0.9, 1.2 and 1.4 s with one.

Still open, as part of K11: other subdirectories, and a link to a file of another name. Searching whole tool directories for each sandbox was rejected (reasoned), since they hold reference data of any size.
A file of another name may be a program such as busybox, which is more than a decompressor.

**Test.** `TestDecompressorOfACondaEnvironmentIsMonitored`, `TestDecompressorWithAVersionSuffixIsMonitored`, `TestInterpreterLeavesAFailedDecompressorToBash`, `TestKnownBugDecompressorInAnotherSubdirectoryIsNotMonitored`.
