# N273: the upgrade of an unused environment failed a job

**Found by** a model tester of the fix of [N245](n245-tool-mismatch-missed-environments.md), which caused it.

**Symptom.** A job that ran `bcf` from `envs/bcf-1.17` failed with `ToolMismatch` when `envs/bcf` changed.

**Cause.** Every word counted as the name of an environment.

**Failed attempt.** Only a word after `activate`, an option that selects an environment, or an assignment counted. That caused a wrong answer, [N284](n284-indirect-environment-name.md), so it was undone, and the bug is **open**.

**Test.** `TestKnownBugUnusedEnvironmentFailsAJob`.
