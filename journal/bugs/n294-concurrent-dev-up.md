# N294: `dev down` left nodes running after two concurrent `dev up`

**Found by** a model tester of the operator's tools.

**Symptom.** Both starts failed, and `dev down` exited with 0 and left 3 to 10 processes.

**Cause.** Both commands started a node, and its PID file could name the process that lost the lock of the data directory.

**Fix.** A file lock covers the check and the write of a PID file. No cost.

**Test.** `TestConcurrentCommandsStartOneProcess`.
