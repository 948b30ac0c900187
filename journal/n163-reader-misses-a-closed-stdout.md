# N163: a piped script that closes its stdout can hang (open)

**Found by** a model tester of the fix of K11, which caused it.

**Symptom.** A script that closes its stdout and then waits for its reader runs until the task's timeout. In bash it ends.

**Cause.** A subshell around the script keeps the pipe open, to see whether the reader stopped by itself when the script ends with status 141.

**Not fixed.** Undoing that would let a script that `pipefail` has stopped succeed with half its output, which is worse than an explicit failure.
Once the reader has seen the end, its exit no longer shows whether it needed more. A subshell that watches the script's descriptors was rejected (reasoned): it must run the script in the background, which changes its stdin and signals, and a child may still hold the pipe.

**Test.** `TestKnownBugReaderMissesTheClosedStdoutOfAScript`.
