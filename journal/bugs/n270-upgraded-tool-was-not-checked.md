# N270: a tool that was installed on a running node was not checked

**Found by** a model tester of the fix of N225, which was incomplete.

**Symptom.** After a tool directory's link was switched to a version with a hidden interpreter, `timeout 10 rev` succeeded with the system's `rev`.

**Cause.** The check of N215 and N225 ran only at the node's start.

**Fix.** It runs again before a new sandbox if the mounts or a file in a `bin` directory have changed since it last passed.
The first fix watched only the directories, so after a program was rewritten in place, jobs still ran the system's.

**Cost.** Each new sandbox takes a `stat` of every program in those directories. Until the tool is repaired, every attempt on that node fails with the cause.

**Test.** `TestUpgradedToolIsCheckedAgain`.
