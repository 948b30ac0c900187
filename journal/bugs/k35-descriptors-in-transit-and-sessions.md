# K35: a task could pass `--disk`, and raise its CPU share

**Found by** a model that read the docs and the journal for admitted faults.

**Symptom.** A task wrote 200 MiB under a limit of 4 MiB by sending deleted files to its own socket. Without cgroups, `setsid` gave it a scheduler group of
normal weight.

**Cause.** The watchdog sees only the files that a process has open, and only the launcher's group had been lowered.

**Fix.** A socket's `fdinfo` says whether it holds descriptors. While one does, the reserve is enforced and all of the task's writes count. Refusing `sendmsg`
was rejected, since Python's multiprocessing passes descriptors. The watchdog also lowers every scheduler group that it finds. Cost: one more file for each
socket, and without cgroups for each process, at each check.

**Test.** `TestDiskLimitCountsFilesInTransit`, `TestNewSessionGetsTheLowestWeight`.
