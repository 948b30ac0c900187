# N801: a limit on each file's size truncated files silently

**Found by** a model tester of single tasks.

**Symptom.** A file in `/dev/shm`, or a sparse one, ended at twice `--disk` plus 256 MiB. In a script the task succeeded with 4,026,531 of 5,000,000 lines.

**Cause.** `RLIMIT_FSIZE` was a backstop of the disk limit, and SIGXFSZ counted only as a stage's status.

**Fix.** The limit is gone. It bounded nothing, since a task can write many files, and Python ignores its signal. SIGXFSZ and SIGXCPU, from a node's or a command's own `ulimit`, count as crashes at any depth.

**Cost.** A sparse named file is stored at its full size, bounded only by quotas.

**Tests.** `TestFileSizeAloneExceedsNoLimit`, `TestCrashFailsTheTaskAtAnyDepth`.
