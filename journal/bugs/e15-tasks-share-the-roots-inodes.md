# E15: tasks share the inodes of their root (partly fixed)

**Found by** a model review of the sandbox.

**Symptom.** A task's `flock` on `/usr/bin/env` conflicts with that of another user's task, and a watch there reports its opens. Under a root node, the store's files that tasks had read stayed readable to group 65533.

**Cause.** A root consists of [bind mounts](../image-root.md). An input is a hard link to the store's file, so it gets the tasks' group.

**Fixed: the store.** That group can no longer enter `blobs/` or `task-cache/`, whatever the data directory's mode ([N1110](n1110-local-users-read-the-store.md)). It reaches only `sandboxes/`, as the runners must.

**Open: the root.** An overlay for each sandbox was tried with `unshare` and `mount` on Linux 7.3.

| Trial | Result |
| --- | --- |
| A lock on `/usr/bin/env` beside one through an overlay of `/usr` | No conflict, so it would fix the bug |
| Replace a file and add another below a mounted overlay | The overlay kept the old content, and still lacked the new file. A sandbox outlives an update of the host's tools, so its tasks would run a program that the node no longer has |
| An overlay, in a user namespace, of a directory that has a mount in it | The mount fails. That is a host's `/usr` with its own `/usr/local`, or a tool directory with an automount |

So on `host` the overlay trades a covert channel for stale programs. An image does not change, but its cache learns what to verify from the inotify events of the shared inodes, which an overlay reports only on some kernels.
Refusing `flock` and inotify by seccomp cannot tell the root from `/work`, where programs need them. What is left is an unpacked copy of each root for each user, with its own quota and eviction. That is a feature.

**Test.** `TestKnownBugTaskSeesAnotherJobsLockInTheRoot`.
