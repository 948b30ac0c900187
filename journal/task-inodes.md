# What a task may do to the store's inodes

A large input is hard-linked into the sandbox, so that the task reads the store's page cache with no copy. Under an ordinary user the task also owns that inode. A task
took `F_SETLEASE` on it, and the node's own `open` then waited: the object was unreadable for its owner. The read-only bind mount had been taken for complete protection.

| Operation | On a read-only bind mount | Now |
| --- | --- | --- |
| Write, truncate, chmod, chown, times, xattrs, inode flags, fs-verity, link | Refused | Refused |
| Leases, delegations, write hints | Allowed to the owner; a lease blocks every open | Refused by seccomp |
| `flock` | Allowed to any reader; blocks other users' tasks, and HDF5 locks every file that it opens | Private |
| Record locks | Read locks only, which block no reader | Private |
| inotify | Shows other users' reads | Private |
| File system ioctls, such as FIEMAP | Reach the real file | Not passed on |
| `fadvise(DONTNEED)` | Evicts clean pages | The same. Reading any large file does that too, and verification reads the same disk. |

| Option | Objection |
| --- | --- |
| Copy the input | The cost that running in place exists to avoid. |
| Seccomp alone | It cannot tell `flock` on the input from `flock` on the task's own file, and each new kernel adds operations. |
| Another owner | Needs root, and `flock` needs no ownership. |
| One overlay for a sandbox's life | Its cached entries would pin deleted inputs' blocks, and a lower layer must not change while it is mounted. |

Chosen: a read-only overlay for each task whose files are on disk, and one for a sandbox's assets. It has its own inodes over the same page cache. Inputs up to 1 MiB are private
copies on a tmpfs, so a small task still costs no mount. The runner unmounts after it has replied. `fcntl` also has an allow list now, because the node's user may own the programs and tool directories.

# Whose lack of memory

The runner took every OOM kill in its cgroup for the task's limit, but the kernel counts the machine's kills there too. The user was told to raise `--memory`, which makes it worse.

- With cgroup v2, `oom` in `memory.events` rises only at the cgroup's own limit.
- cgroup v1 has no such count, and `failcnt` rises whenever the page cache fills the limit. Its OOM eventfd fires for the cgroup's limit and for every ancestor's, so the node subtracts the events of the parent, which has no limit.
- Without cgroups there is only the machine's count. Discarding every task that ran during any kill would restart day-long tasks for an unrelated container, so the task must also show a SIGKILL.
