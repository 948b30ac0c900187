# N163: a piped script that closes its stdout can hang

**Found by** a model tester of the fix of K11, which caused it.

**Symptom.** A script that closes its stdout and then waits for its reader runs until the task's timeout. In bash it ends.

**Cause.** A subshell around the script keeps the pipe open, to see whether the reader stopped by itself when the script ends with status 141.

**Not fixed.** Undoing that would let a script that `pipefail` has stopped succeed with half its output, which is worse than an explicit failure.
Once the reader has seen the end, its exit no longer shows whether it needed more.

**Failed attempt.** In a bash prototype, the subshell polled the script's descriptors every 100 ms and released the pipe once none held it. That ended the hang.
But it then could not judge status 141, so a script with `exec > >(tee log)` failed before a slow `head`, which is commoner than this bug. Every piped script also inherited another descriptor.

**Test.** `TestKnownBugReaderMissesTheClosedStdoutOfAScript`.

This describes version 3. [Version 4](../process-tracing.md) fixed it.
