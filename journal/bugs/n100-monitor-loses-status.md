# N100: the decompressor's monitor failed tasks on intact inputs

**Found by** a model tester of the fix of K11, and by one failure of `TestCommonIdiomsRunWithoutBash`.

**Symptom.** About one task in 2,000 that ran a decompressor through bash had status 255, or was reported as damaged.

**Cause.** In bash 5.2, `wait` for a process substitution sometimes returns -1.

**Fix.** The monitor runs the program in a pipeline. No cost.

**Test.** `TestMonitorKeepsTheStatusUnderLoad`, which failed in six of six runs without the fix. On a busy local cluster, 12,000 tasks of three commands with a monitor all had the right output.
