# The root of a sandbox with an image

**Problem.** A sandbox needs an image's files as its root, with its own `/work`, `/tmp`, `/dev`, `/proc`, the task's account, and
perhaps a prefix at a path that does not exist. The image may have a link or a file at any of those paths, and the node has no root.

| Option | Result |
| --- | --- |
| An overlay of a tmpfs with the mount points over the image | Three mounts whatever the image holds. But each sandbox gets its own dentries and inodes, whether inotify sees an open of a lower file depends on the kernel's version, and [the cache](image-cache.md) needs those events. It cannot add a directory below the host's `/usr` if that has a mount in it. Not built |
| Create the mount points in the unpacked tree | The tree would differ from its digest, and the host's `/usr` is read-only. Not built |
| A tmpfs with a bind mount of each top-level entry; a read-only directory that needs another entry is covered in the same way | Chosen. It is how the host's root was built already, so tasks pay nothing, and one function serves `/etc/passwd`, `/var/tmp`, tool directories and prefixes, over an image or the host |

The sandbox's own top-level names are never taken from the image. Every other target is resolved with `filepath-securejoin` inside the new
root before anything is created, so an absolute link cannot lead a mount to the host. That also fixed a tool directory that is an absolute link below `/usr`.
A mount point below `/tmp` had left its parents writable and outside the reset between tasks. They are a read-only tmpfs now.

Bind mounts share inodes, so a task can take an advisory lock on an image's file that another job's task sees, as on the host's `/usr`. Named pipes
would be a channel between jobs, so the cache does not create an image's.

## Why a job was slower in an image

100,000 inputs of the filter job took 1.75 to 2.03 s in the Debian base, and 1.37 to 1.53 s on the host. The runners' CPU time for a task was equal (111 and 112 µs on four cores), so
the suspected program checks were not the cause. Two others were:

| Cause | Evidence | Change |
| --- | --- | --- |
| Each sandbox made about 80 more mounts. Debian's base has no `/etc/hosts`, so all 66 entries of `/etc` were mounted one by one, and each mount takes locks of the whole kernel | 103 mounts against the host's 27, and now 31. `enterRoot` in the runners' profile. On 32 cores the job took 10 s more of CPU time, most of it outside the nodes' own figures | The cache unpacks an empty `/etc/hosts` as a mount point. That reverses the second option above for one file: the node verifies its index, which has the file, and the digest covers only the stream. An empty directory is created, not mounted |
| A job's first verification includes the lookup of all entries, and the next one waited twenty times as long, with all results held | Read from the code, and not measured by itself. The change alone left the image slower | The pause follows the shorter of the last two verifications |

The test of the first change met a crash: the lookups that a lease starts could outlast it, and then read the index of an unloaded tree. They now hold the tree.

**A difference of 8% remains.** Two series were lost to other load. In a third, on 32 quiet cores and tmpfs, six new clusters alternated `filter` over 100,000 inputs beside 1,500 writes a second.

| | Jobs | Seconds: median; range | The storage nodes' CPU time for a task, µs |
| --- | --- | --- | --- |
| `host` | 12 | 0.98; 0.95 to 1.13 | 56 to 64 |
| The base | 12 | 1.06; 0.99 to 1.38 | 65 to 80 |
| A cluster's first job, in the base | 6 | 1.08; 1.03 to 1.55 | 70 to 111 |

The storage nodes' own 11 µs a task are 1.1 CPU seconds a job, or about 45 ms of the 75. The verification of the unpacked files is the likely cause, but it has not been profiled.

## Which programs a fast path may stand in for

The filters identified a program by its name, its directory and a string such as `GNU coreutils` in its file. In an image, `sha1sum` copied to
`/usr/bin/md5sum` passes all three. The options were a list of digests (outdated by each Debian update), running `--version` (a wrapper passes it on), and
comparing with the real program on the first inputs (proves nothing about the next). Chosen: the file's MD5 equals that of the node's own program of that name, or
is the one that the image's dpkg database has for it. `/etc/ld.so.preload` turns all fast paths off. Conda's and Red Hat's programs thus always run as processes.

## awk

On the host, `awk` is a link to gawk, because Debian's mawk prints 3000000001 as `3e+09`. In an image nothing is linked: it may have no gawk, the node's would not
find its libraries, and the promise of an image is that it runs as it does elsewhere. Searching the output for mangled integers was a guess from text, and is deleted.

The first replacement failed every task on a host without gawk. On a fresh machine that failed all 200,000 tasks of the main job, which runs no awk; no test saw it, because CI installs gawk.
Now `awk` is a script there that names the cause and aborts. A plain exit status could be ignored by a user's script, and a crash cannot.

An image's own mawk stayed a warning at `image add`, which the users of a default or shared image never saw. See [E6](bugs/e6-image-awk-printed-wrong-sums.md).

## The image's bash

The inserted checks were written against bash 5.2, and an image may have any. The tests of package `shell` ran with other builds:

| Bash | Missed failures | Other outputs than plain bash | Right commands that fail |
| --- | --- | --- | --- |
| 4.2 | 7 | 24 | 53 |
| 4.4 | 3, each a failed redirection of a grep in a loop | 0 | 52 |
| 5.0 | 0 | 0 | 46 |
| 5.1 | 0 | 0 | 40 |
| 5.3 | 0 | 1: `<(<f)` reads the file, as in 5.2 | 0 |

The failures that were read for 5.0 and 5.1 are syntax errors of their older parser, for a pipeline inside `${NAME:OFFSET}`, `$((` that starts a subshell, and the like. So the prelude refuses bash 4, which leaves such an image plain pipelines.

## Loopback

One ioctl. A sandbox runs task after task in one network namespace, and a server that closes first leaves its port in TIME_WAIT, so the next task's `bind` failed
without `SO_REUSEADDR`. A new namespace for each task takes kernel-global locks. `tcp_max_tw_buckets=0` in the namespace costs nothing.

## Hard links among the files of --init

Overlayfs copies a file up under the name by which it is written, and `index=on` needs a capability of the initial user namespace. Options: fail a task that has
changed such a file (it can hide that by a rename); make those files read-only (a `chmod` gets past it); copy them up and link them again before each task (costs their size each time).
Chosen: the last, once for each overlay, and again only if a digest of the copies' inodes and ctimes has changed. A job without such links pays nothing.
