# N284: a job mixed two versions of an environment that it named indirectly

**Found by** a model tester of the last fixes.

**Symptom.** A job succeeded although its tool was replaced, if the environment's name followed a quoted path, or was in a loop, an array or an argument.

**Cause.** The attempt at [N273](n273-unused-environment-failed-a-job.md) recognized a name only in a few positions.

**Fix.** Every word counts again.

**Cost.** N273, an explicit failure, is back.

**Test.** `TestToolMismatchCoversSelectedDirectories`.
