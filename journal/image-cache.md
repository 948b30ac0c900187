# A node's cache of images

**Problem.** An image is unpacked once and serves jobs for weeks. Damage to those files must never give a wrong answer or fail a task, yet a later job should pay at most 50 ms for an image of a gigabyte.
A result is held until a verification that began after its task, so that verification is on the critical path of every job.

Measured with conda's R over a Debian base (1.6 GB, 21,490 entries) and with numpy and pandas (0.6 GB), on 4 cores of a machine with a load average of 100 to 150.

| What a job verifies | Cost | Verdict |
| --- | --- | --- |
| Every byte | About 0.9 s: the first job after a restart took 1.1 s, and the next 0.19 s | Kept for that first job, and for a node without inotify watches |
| Sizes and ctimes of all entries | Not measured; it grows with the entries, and misses damage on the disk | Kept, without ctimes, after a failed task |
| fs-verity or dm-verity | | Needs a file system feature or root |
| Nothing, and a scrub in the background | None | A result could count before the scrub |
| inotify for changes and opens, then the bytes of the files that were opened | Up to 21 ms more than on the host in one series of 12 jobs for each command, and up to 39 ms in another | Chosen |

Any change through the file system marks the tree at once. Damage below it has no event, but can matter only in a file that was opened. An entry that the disk cannot return causes no open, so a failed task also looks up all of them.
That left a program that carries on after EIO from a lookup, such as Python trying an optional import, on a file system that still passes the node's write probe.
So a result now also needs a lookup of all entries that is at most 1 s old, or 0.2 ms for each entry; a job's first one overlaps its first task. It assumes that the kernel does not evict an entry within that time.
A lookup after every task would need no assumption, but costs about 2 µs an entry on each job's critical path, an estimated 40 ms for R. Ext4's `errors_count` is free, and XFS has no equal.
The assumption is now checked against the kernel's reclaim counters ([E12](bugs/e12-unreadable-image-entry.md)).

The verifier's own opens count as opens for jobs that overlap, so on a node that is never idle the set can grow to the whole image, and never beyond. Those opens could also overflow the event queue, whose loss
causes another full verification, so the verifier drains the queue itself. One `Rscript` job of the first series took 10.9 s more than its task, and one on the host 1.2 s. The second series, with that change,
had no such job, but the cause was not established: a runner at idle priority also starves on so loaded a machine.

Nothing is synced. The index is written last and has a checksum, and a tree from an earlier process is verified in full, so a crash or a power loss costs at most a fetch.

## The first job

The stream is written to a file for the node's children in the tree of assets and piped to the unpacker at once. A node that holds a stored copy reads that. The first job took 7.1 s (5.9 to 7.4) and 10.0 s of the node's CPU time;
`tar --zstd -x` of the same tree took 7.4 s (6.6 to 9.6) and 11.2 s. One unpacking goroutine was enough.

## The first job on many nodes

On [476 one-core nodes](large-layout.md) that job took four times as long as `tar`. A profile of four nodes in one site, on two loaded cores, with a Debian image of 1.14 GB in 44,678 entries, had 13 s for each, on a guest that lost a third of its time to the host:

| Part | Share |
| --- | --- |
| Creating files and directories, and writing them; a quarter of that is the kernel's new pages | 38% |
| S2, its CRC, and SHA-256 | 16% |
| The second descriptor of `writtenfile.Close` | 8% |
| Owners, modes and times | 6% |
| Go's `sysmon`, which wakes during system calls | 7% |
| TLS and sockets, in both directions; the file for the children | 7%; 4% |
| Looking up all entries, twice | 3% |

No part dominates, nothing is synced, and the one checksum that was computed twice cost under 1%. So the suspect was the structure. A node requested a chunk, wrote it, unpacked it, and only then requested the next.
Each subtree ran at the pace of its slowest ancestor's unpacking, on machines that differ by a factor of two, plus a round trip to a busy core for each of 1,500 chunks.

`scripts/bench-image` ran 22 nodes, each on one core of an idle 32-core guest, with an image of 400 MB on tmpfs. A loopback with an MTU of 2,500 and no segmentation offload stood in for the tunnels' cost. `tar` took 1.5 to 1.7 s.

| Option | First job, s | Outcome |
| --- | --- | --- |
| One chunk at a time | 5.46; 8.23*, 7.31* | |
| Four pooled chunks of 1 MiB in flight, and an unpacker that follows the file | 5.19; 8.84*, 8.97* | Kept, **without a measured gain**. It removes the dependence on ancestors and round trips, which equal nodes on one machine cannot show |
| With that, a node pauses its unpacking while a child reads (3dd244b6) | 5.02, 5.01 | Removed. The gain is within the noise, and a slow child delays its parent without bound |
| Unpack in threads of low priority | | Not built: such a thread holds one of the two Go processors, and delays each garbage collection |
| Hold `ForkLock` around the write of a small file, in place of the second descriptor | | Not built: at most 8%, and a stalled disk would block every fork |

\* These runs followed one that had been killed at its timeout, whose files were still in memory, and where a node's CPU time was recorded it had doubled. The script had waited for all nodes to have the image, and probably one had got no task.
An earlier series with 1.6 GB on 28 nodes gave 29.0 s before, as the guest's first run, and 15.8 and 22.8 s after; its other runs were lost in the same way. Memory that a guest has never used is probably much of the real nodes' time too.

**What stands in the way.** In the best run a leaf took 3.5 to 4.2 s of CPU time, which is already over twice `tar`'s, and an inner node 4.7 to 5.4 s. `tar` hashes nothing, receives nothing, keeps no stream, and has no second descriptor or runtime.
Twice `tar` on one core needs a lazy image, which needs FUSE or root.

## Short tasks

Every job in an image holds its results, and a held result kept its goroutine, so each task started on a new one. For 10,000 tasks of `zcat | grep -c`, the whole cluster's CPU time was 4,250 ms in the base image and 3,600 ms on the host.
With a callback in place of the waiting goroutine it was 4,400 ms (3,530 to 5,220) and 4,230 ms (3,380 to 4,470), in a later and more loaded series of nine alternating runs.

## A killed node's tasks

In a run of all tests on two cores, the soak's `flip-storage` failed with `ETXTBSY`: it wrote an image's bash while a task of the killed node was still exiting. It now waits up to 30 s for that.
