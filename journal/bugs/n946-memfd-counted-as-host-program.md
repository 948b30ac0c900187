# N946: a task's own program in a memfd gave ToolMismatch

- **Found by** a model tester of the fixes to the sandbox. The fix of K14 had introduced it.
- **Symptom.** A job whose tasks each built a program in a memfd failed, naming `/memfd:kernel`.
- **Cause.** The kernel's name for a memfd looks like a path outside the task's directories.
- **Fix.** `isHostPath` excludes it.
- **Test.** `TestEachUsedProgramOfTheHostIsReported`.
