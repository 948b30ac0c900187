# N135: run markers leaked the task's memory

**Found by** a model tester of the fix of N111.

**Symptom.** A long loop of `n=$(grep ... <<<"${s:0:20}")` ended in `MemoryLimitExceeded`.

**Cause.** Each subshell left its marker in `/dev/shm`.

**Fix.** A shell's last command needs no marker, since nothing sees its side effects. The judge removes every other. Cost: one `rm` for each such call.

**Test.** `TestRunMarkersAreRemoved`.
