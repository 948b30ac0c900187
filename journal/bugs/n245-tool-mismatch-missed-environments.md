# N245: `ToolMismatch` missed the programs of an environment

**Found by** a model tester of jobs.

**Symptom.** A job that selected a conda environment with `PATH` or `$DIRECTORY/` succeeded although its program was replaced meanwhile.

**Cause.** Words were resolved only on the default `PATH`.

**Fix.** They are also resolved in up to 32 directories of the tool directories: those that the job names, by path, by `activate` script or as `envs/NAME`, and their `bin`. A path that only a running program computes remains part of [K14](k14-reuse-mixed-program-versions.md).

**Cost.** A word may match a file that the job never opens, and a difference in that file fails it too.

**Test.** `TestToolMismatchCoversSelectedDirectories`.
