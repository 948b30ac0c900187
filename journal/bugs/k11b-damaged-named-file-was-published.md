# K11b: a damaged named file was published

**Found by** the project's own review.

**Symptom.** A BAM without its EOF marker, which a script had left after a hidden failure, was published by a successful task.

**Cause.** Only files that a task reads were checked.

**Fix.** The node checks each named file with a compressed format's suffix before it stores any. Going by the first bytes alone was rejected: the first piece of `split` is a truncated archive, and one in 65,536 random files starts like gzip.

**Cost.** One decoding of each such file at idle priority, at the rates in [Damaged inputs](../damaged-inputs.md#numbers). A job that keeps damaged files on purpose needs `--allow-damaged-inputs`.

**Still open.** A library that a script lets fail on a temporary file of the task: see [A task's own files](../damaged-inputs.md#a-tasks-own-files). Stdout is checked only by a later phase that reads it.

**Test.** `TestTaskThatLeavesADamagedNamedFileFails`.
