# K22: without cgroups, a hidden OOM kill passed

**Found by** a model that read the docs and the journal for admitted faults.

**Symptom.** If a script ignored a killed process and its message, the task succeeded with a short output.

**Cause.** The machine's count of kills names no victim, so an attempt was discarded only if it showed a SIGKILL.

**Fix.** A node that cannot create cgroups can still read the count of the one that it is in, and tasks are the kernel's first victims. A kill there now
discards every attempt that ran. Cost: the node's other running attempts run again too, and one small file is read after each task or batch.

Under cgroup v2, a cgroup without the memory controller uses its nearest ancestor's count. A node that can read none uses the machine's, and the guess from a
SIGKILL or `Killed` is gone. That was first rejected, for its cost: on such a node, another service's OOM kills discard the running attempts too.
A repeated attempt is better than a short output.

**Test.** `TestHiddenKillInTheNodesCgroupDiscardsTheAttempt`, `TestKillWithoutCgroupsIsDiscardedIfTheMachineKilled`, `TestKillDuringABatchDiscardsIt` and
`TestEveryNodeHasACountOfKills`. They use stand-ins for the counters.
