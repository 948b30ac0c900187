# N326: a spare sandbox missed a new conda environment

**Found by** a model tester of the fix of N290, which was incomplete.

**Symptom.** After an environment was created or its gzip updated, scripts in the next two sandboxes of each node succeeded on a truncated input.

**Cause.** Spares get their monitors in advance, and only a change of a directory on the initial `PATH` discarded them.

**Fix.** The mounts and that check share one list of the environments' `bin` directories. Cost: one `stat` for each environment in each check.

**Test.** `TestSpareSandboxMonitorsANewCondaEnvironment`.
