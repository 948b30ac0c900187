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

The verifier's own opens count as opens for jobs that overlap, so on a node that is never idle the set can grow to the whole image, and never beyond. Those opens could also overflow the event queue, whose loss
causes another full verification, so the verifier drains the queue itself. One `Rscript` job of the first series took 10.9 s more than its task, and one on the host 1.2 s. The second series, with that change,
had no such job, but the cause was not established: a runner at idle priority also starves on so loaded a machine.

Nothing is synced. The index is written last and has a checksum, and a tree from an earlier process is verified in full, so a crash or a power loss costs at most a fetch.

## The first job

The stream is written to a file for the node's children in the tree of assets and piped to the unpacker at once. A node that holds a stored copy reads that. The first job took 7.1 s (5.9 to 7.4) and 10.0 s of the node's CPU time;
`tar --zstd -x` of the same tree took 7.4 s (6.6 to 9.6) and 11.2 s. One unpacking goroutine was enough.

## Short tasks

Every job in an image holds its results, and a held result kept its goroutine, so each task started on a new one. For 10,000 tasks of `zcat | grep -c`, the whole cluster's CPU time was 4,250 ms in the base image and 3,600 ms on the host.
With a callback in place of the waiting goroutine it was 4,400 ms (3,530 to 5,220) and 4,230 ms (3,380 to 4,470), in a later and more loaded series of nine alternating runs.
