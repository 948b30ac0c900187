# N305: a relative `--tool-dir` hid upgrades from `--reuse` and `ToolMismatch`

**Found by** a model tester of jobs.

**Symptom.** Jobs succeeded with two versions of a program or a file that they named by its full path.

**Cause.** The mounts used the absolute path, and the search for named files compared with the path as it was given.

**Fix.** The node makes the paths absolute and clean once, at its start.

**Test.** `TestReuseCoversARelativeToolDirectory`.
