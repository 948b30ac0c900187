# N796: a worker's cache by resolved path answered for another task

**Found by** a model tester of field reports.

**Symptom.** A worker cached references by their resolved paths. 20 of 40 rows got another species' genome, and the job succeeded.

**Cause.** A task's input directory was a symbolic link to `/input`, so every path resolved to the same one.

**Fix.** The files lie in `/input/ID/`, a directory of the tmpfs or the mount point of the task's overlay. The node still knows them as `/input/NAME`.
Naming them so on the node would have needed no translation, but a directory on its disk for each task.

**Cost.** None that could be measured. The runner's CPU time for a task in batches of 16, three alternating runs of 2,400 tasks on one core of a shared machine at a load average of 90: 159 to 173 µs before, and 143 to 195 µs after.

**Test.** `TestResolvedPathsOfAWorkersTasksDiffer`.
