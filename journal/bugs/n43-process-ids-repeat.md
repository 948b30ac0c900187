# N43: tasks that seed with their process ID drew the same numbers

**Found by** a model tester of single tasks.

**Symptom.** 400 tasks with `srand(systime() + PROCINFO["pid"])` drew about 60 distinct numbers.

**Cause.** Each PID namespace counted from 1.

**Fix.** The runner sets `ns_last_pid`. A node starts at a random fraction of `pid_max` and steps by the golden ratio, since independent random starts would
often overlap where `pid_max` is 32,768. Cost: two file operations for each sandbox.

**Test.** `TestSandboxesHaveDifferentProcessIDs`.
