# N314: a job mixed a system program with a newly installed tool

**Found by** a model tester of jobs.

**Symptom.** `samtools` was first installed in a tool directory during a job, which succeeded with the system's version for 4 inputs and the new one for 20.

**Cause.** After each task, a node checked only the files that it had found before the first.

**Fix.** It also checks that the paths which precede a named program on `PATH` are still absent.

**Cost.** For each task, one `stat` for each named program and tool directory. A word that only looks like a program, as `sort` in `samtools sort`, counts too.

**Still open,** under [K14](k14-reuse-mixed-program-versions.md): the same in a conda environment. Its order on `PATH` is unknown, and watching every name in every named directory would widen [N273](n273-unused-environment-failed-a-job.md).

**Tests.** `TestToolThatShadowsASystemProgramDuringAJobFailsItsTasks`; `TestKnownBugJobMissesAProgramThatIsAddedToItsEnvironment`.
