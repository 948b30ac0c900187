# N346: an attempt counts although its node's file system has failed

**Found by** a model tester, in a recorded history. **Open.**

**Symptom.** After one node's ext4 had shut down, its running tasks failed with `NonZeroExit` instead of running on the other copy.
A script that ignored the failed write printed 0 instead of 100, and its job succeeded.

**Cause.** The runner notices the fault only when it cannot delete a task's files, and these tasks had created none.

**Not tried.** A write to the scratch directory at the end of each task would show the fault. It adds a journaled operation to each task.

**Test.** `TestKnownBugAttemptOnAFailedFileSystemCounts`, which injects EIO into one kind of `open` with seccomp, because a failed file system needs root.

This describes version 3. [Version 4](../node-health.md) replaces it.
