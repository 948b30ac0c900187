# N244: prepared sandboxes kept a replaced tool directory

**Found by** a model tester of jobs.

**Symptom.** After `ln -sfn v2 current` on an idle cluster, the next job succeeded with outputs of both builds.

**Cause.** A spare runner had mounted the old directory, while the node computed the checksum of the new one. A job's sandbox could do the same in its next stage.

**Fix.** A runner records the node's mount table, and the inodes and change times of what it mounts and of the directories on `PATH`. A spare whose record differs is discarded, and so is a job's idle sandbox at the start of a stage.

**Cost.** About 30 calls of `stat` and one read of the mount table, twice for each sandbox.

**Test.** `TestNoSandboxKeepsAReplacedToolDirectory`.
