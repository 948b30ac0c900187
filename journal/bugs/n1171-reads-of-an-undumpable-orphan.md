# N1171: the reads of an undumpable orphan were not observed

**Found by** `TestEveryWayToReadAnInputIsObserved`, which failed once on an overloaded machine, in its run without root.

**Symptom.** A forked process that had outlived its parent, and had made itself undumpable, read an input, and the task's report had no such read. Damage in those bytes would have passed.

**Cause.** `/proc` hides the descriptors of such a process, so everything counts as read. The exception is the runner's own child before its `execve`, which was recognized by its parent. An orphan has the same parent.
The test's parent usually outlived the child.

**Fix.** The exception also requires the runner's name.

**Test.** A case of that test whose child waits until it is an orphan. It fails without the fix.
