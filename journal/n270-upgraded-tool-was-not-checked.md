# N270: a tool that was installed on a running node was not checked

**Found by** a model tester of the fix of N225, which was incomplete.

**Symptom.** After a tool directory's link was switched to a version with a hidden interpreter, `timeout 10 rev` succeeded with the system's `rev`.

**Cause.** The check of N215 and N225 ran only at the node's start.

**Still open.** Repeating the check before a new sandbox whenever the mounts have changed fixed this case in a trial. It has had no independent test, and can fail all of a node's tasks.

**Test.** `TestKnownBugUpgradedToolIsNotChecked`.
