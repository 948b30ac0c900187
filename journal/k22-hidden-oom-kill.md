# K22: without cgroups, a hidden OOM kill passed

**Found by** a model that read the docs and the journal for admitted faults.

**Symptom.** If a script ignored a killed process and its message, the task succeeded with a short output.

**Cause.** The machine's count of kills names no victim, so an attempt was discarded only if it showed a SIGKILL.

**Fix.** A node that cannot create cgroups can still read the count of the one that it is in, and tasks are the kernel's first victims. A kill there now
discards every attempt that ran. Cost: the node's other running attempts run again too, and one small file is read after each task or batch.

Still open on a node that is in no memory cgroup. Discarding on the machine's count was rejected: where another service is killed every hour, no longer task
could ever succeed.

**Test.** `TestHiddenKillInTheNodesCgroupDiscardsTheAttempt`, `TestKnownBugHiddenKillPassesWithoutAMemoryCgroup`. Both use a stand-in for the counter.
