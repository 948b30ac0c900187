# N273: the upgrade of an unused environment failed a job

**Found by** a model tester of the fix of [N245](n245-tool-mismatch-missed-environments.md), which caused it.

**Symptom.** A job that ran `bcf` from `envs/bcf-1.17` failed with `ToolMismatch` when `envs/bcf` changed.

**Cause.** Every word counted as the name of an environment.

**Failed attempt.** Only a word after `activate`, an option that selects an environment, or an assignment counted. That caused a wrong answer, [N284](n284-indirect-environment-name.md), so it was undone, and the bug is **open**.

**Test.** `TestKnownBugUnusedEnvironmentFailsAJob`.

**Environments that were installed separately** cause no false `ToolMismatch`. Two nodes each got their own installation of conda, Python, NumPy, R, Java, Perl and other tools from conda-forge, by micromamba and at the same path.
They differed only in `conda-meta` and a font cache. Ten jobs that selected them by `conda activate`, `conda run`, `PATH` or a full path ran on both nodes and succeeded; one that read `conda-meta/history` failed, as it should.
At two different paths, `jq`, `gawk` and `libtinfo` differ, because conda writes the path into them. The docs therefore require one path.
