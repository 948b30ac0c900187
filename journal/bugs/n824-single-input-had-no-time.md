# N824: an input without a sidecar had another modification time than its object

**Found by** two model testers, of tasks and of field reports.

**Symptom.** `date -r` printed the time of the task's start or of the node's copy, and `gzip` and `tar` gave other bytes in each run.

**Cause.** The time was set only for several files, and a batch did not carry it.

**Fix.** Every file gets its time: also in a batch, in a worker, as a piece and as the placeholder of a streamed input. An earlier phase's stdout gets the assets' fixed time.

**Cost.** One system call for a task with a process, and none for filters. The runner's CPU time with a persistent process, three alternating runs on one core of a shared machine: 140 to 172 µs before, and 151 to 183 µs after.

**Test.** `TestSingleInputHasItsOwnTime`.
