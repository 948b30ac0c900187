# N898: a named file of `--init` was discarded

**Found by** a model tester of the clients.

**Symptom.** The job succeeded without the file, also with `--publish`.

**Cause.** The init command has the directory, but nothing collected it.

**Fix.** It fails with `InvalidOutput`, and names the file. No cost.

**Test.** `TestInitThatLeavesANamedFileFails`.
