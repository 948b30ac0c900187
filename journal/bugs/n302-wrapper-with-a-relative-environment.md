# N302: a job mixed two versions of an environment behind a wrapper

**Found by** a model tester of jobs, as a lead.

**Symptom.** `bin/bcf` ran `$(dirname "$0")/../envs/bcf-1.17/bin/bcf`. That was replaced during a job, which succeeded with both versions.

**Cause.** The wrapper named no directory in which the word `/../envs/bcf-1.17/bin/bcf` could be resolved.

**Fix.** A word with `/../envs/` names the `envs` directory of each tool directory, and the search of [N245](n245-tool-mismatch-missed-environments.md) resolves it there.

**Not covered.** Other paths that a script computes remain part of [K14](k14-reuse-mixed-program-versions.md). Naming the directory of every script would resolve all words in far more directories, and so widen [N273](n273-unused-environment-failed-a-job.md).

**Test.** `TestToolMismatchCoversSelectedDirectories`.
