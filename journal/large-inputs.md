# Scanning large inputs at the rate of local files

**Problem.** `grep -c` over 12 inputs of 64 to 512 MiB took 2.8 s on four cores, in every run, against 1.2 s for `xargs` over cached files. The goal is 85% of the local rate.
I expected the disk to be the limit, as [compose.md](compose.md) had concluded. The cost report said otherwise: the node used 3 s of CPU time for 3 GB, beside grep's 4.5 s.

## How the bytes reach the task

CPU seconds for 1 GB on one guest, two rounds each.

| Step | |
| --- | --- |
| `grep -c` over a cached file | 1.3 |
| Verification: `pread` of 1 MiB and CRC-32C | 0.12 to 0.14 |
| The same with `pread` of 128 KiB; with `mmap` | 0.16; 0.18 |
| A direct read | 0.06 to 0.09 |
| A pipe that `cat` writes, beyond the plain read | 0.9 |
| A pipe that `splice` fills from the page cache, by epoll; blocking; with sleeps of 0.2 ms | 0.7; 0.4 to 0.6; 0.5 to 0.6 |
| Filling the page cache, in memory that the guest has just freed | 0.06 |
| The same, in memory that it must first get from its host | 0.6 to 2.7 |

So every pipe costs a third or more of the scan, zero-copy or not. The earlier finding that the page cache costs more than grep was the last row: a guest whose
balloon returns free memory. Local files pay it too, and a node that has run for a while has no free memory. `vmsplice` was not tried: a task could keep the pages while the node reuses them.

**Choice.** The file, through the page cache. On such a guest the first job can be slower than with the pipe: 6.5 s against 2.8 s once, beside other work on the disk. Dropping
pages behind the reader would avoid that, and keep every later job at the disk's rate.

The pipe stays where it saves more than it costs. One case is a command that may stop early. With a file the node cannot prove which bytes were read, since `O_DIRECT`
and `fadvise` leave no trace in the page cache, so it verifies all, and `head -1` of 40 GB would take half a minute instead of 0.23 s. A command that seeks, such as `samtools view` of one region,
still pays that after it ends. A FUSE file system would know the ranges, but ordinary users often cannot open `/dev/fuse`.

## Order and placement

| Finding | Change |
| --- | --- |
| A repeated job was as slow as the first, 7.7 against 6.5 s: ties went to the scheduler's own site, and either scheduler may take a job. | The blob's checksum selects a preferred holder. The other still takes the input when it has less to do. |
| The queues were ordered by size, but the first two tasks of each slot never entered them. | Sort each page of the listing. |
| A 1.3 s task still started 0.7 s into the job, and the cores were 15% idle. Each shard sends its own page. | Large inputs wait for the end of the listing, or for 4,096 of them. Idle time fell to 9%. |

What remains is verification, a tenth to a sixth of grep's time and bound by memory bandwidth, and about 0.2 s of round trips and sandboxes at the job's two ends. Both shrink
as a share with slower commands and longer jobs. Remembering that cached pages have been verified would need proof that they were never evicted.
