# N273: the upgrade of an unused environment failed a job

**Found by** a model tester of the fix of [N245](n245-tool-mismatch-missed-environments.md), which caused it.

**Symptom.** A job that ran `bcf` from `envs/bcf-1.17` failed with `ToolMismatch` when `envs/bcf` changed.

**Cause.** Every word counted as the name of an environment.

**Fix.** Only a word after `activate`, an option that selects an environment, or an assignment does.

**Test.** `TestUnusedEnvironmentMayChange`.
