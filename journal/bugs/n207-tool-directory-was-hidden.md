# N207: a task's `/work` hid the tool directory

**Found by** a model tester.

**Symptom.** With `--tool-dir /work/tools`, jobs succeeded with the system's program of the same name, and the status was healthy.

**Cause.** A tool directory is mounted at its own path, and the task's working directory is then mounted over `/work`.

**Fix.** Such a node builds no sandbox, as for a tool directory that does not exist. The same holds for `/input`, `/output`, and a colon, which `PATH` cannot hold. It still stores objects.
Mounting the tools inside `/work` was rejected (reasoned): they would collide with assets and the files of `--init`. Cost: the tools must move.

**Test.** `TestHiddenToolDirectoryIsRefused`.
