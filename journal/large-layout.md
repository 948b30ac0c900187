# Version 4 on 476 storage nodes

## Questions for the first run

One machine cannot answer these: its 32 cores are the limit of every job, and the simulation has no CPU time, packets or concurrent writes.
The smallest layout that answers them is the one of version 3's figures: 476 one-core storage nodes, and 24 four-core servers and clients.

1. The three questions of [job-critical-path.md](job-critical-path.md#questions-for-real-machines): does `filter` reach 1 s beside 15,000 writes a second, at what cost to their p99, and which role is the limit? Version 3 alternates on the same machines.
2. Do the other four commands and a million inputs scale with the cores?
3. What does an image of over 1 GB cost when it has to reach every node?
4. How fast is `job cat` when each node holds few of the outputs?
5. How long do a job and the writes take when a metadata host, the scheduler and ten storage nodes die, and after all storage nodes restart?

## The first run

Commit cd2694c6, 16 shards, plain HTTP to the gateways, beside 15,000 writes a second from four clients. Every answer was verified and no write failed. The machines were held for 28 minutes.
The hypervisor took up to 2.7 of a gateway's four cores and 2.2 of a metadata host's during a job, 0.7 on average, so **no p99 below decides anything**. Without a job it was 216 ms, and 127 ms on version 3.

| Run | Job, s | Write p99, ms | Version 3, alternating: s; ms |
| --- | --- | --- | --- |
| `filter` | 1.63, 1.49, 1.39; with version 3 stopped 1.26 | 279, 795, 173; 186 | 2.21, 2.18, 2.66; 1,119, 205, 221 |
| `bash` | 2.68 | 404 | |
| `python` | 4.63: 90% after 3.0 | 217 | |
| `files`; the same bytes on stdout | 5.66; 2.06 | 170; 447 | |
| `job cat` of those 819 MB | 6.4 | | |
| A million inputs | 5.59 | 220 | |
| `filter`, with a metadata host, the scheduler and ten storage nodes killed after 0.5 s | 2.86 | 870; longest 1,442 | |
| All storage nodes killed and started, before [the paced reconciliation](overload.md) | | 2,500 for 4 s, then up to 433 for 8 s; 200 before | |
| `wc -c` over 5,000 inputs in a new image of 1.55 GB | **109**; one local unpacking takes 10 | | |
| Three more jobs in that image | 5.8, 42, **252** | | |

`scan` did not run: a client was still waiting for the image's jobs.

- **Credit bounds the short jobs, as designed.** A metadata host used 1.3 cores for the writes and 2.3 with the million, and the hypervisor's share left nothing above the minimum of 25%.
  A result costs a replica 12 µs of machine time, with its listing and the network. Of the applier's time, 41% went into the memtable, and 26% into the search for each row's position there.
  A named file costs 46 µs, since it is reserved and linked in two more entries.
- **The scheduler is next.** It used 8.6 µs a task in its process and 13.3 on its machine, which bounds a million tasks at 3.3 s on four cores. Its loop had 22% of that, the listing 25% and the garbage collector 13%.
- **Storage nodes are still idle:** 14% busy in `filter`, and 72% in `bash`.

## A job waited for its slowest fetch of the image

One machine had shown the first job as fast as `tar`. Here the median node needed 40 s, for it passes 779 MB on three times through a tunnel on its one core, and about ten nodes needed over 80 s.
Each had already started a task, which waited inside its sandbox's set-up. Only a straggler's second attempt could take that away, and only on the other holder.

The later jobs had a second cause. The disks have 8 GiB, so the image exceeded the bound on idle images and was evicted after every job: 430 nodes were fetching it again for the fifth.
The tail of `python` has the first cause too, probably: the benchmark's warm-up job of 1,000 inputs had not reached every node.

| Option | Result |
| --- | --- |
| Report the fetch as a fault of the node, which exists already | Rejected by reasoning. The node is then no holder, so the first nodes that are ready would copy inputs of any size, before their own. |
| Load the image lazily | Not built. It needs FUSE or root, and a second way to verify what tasks have read. |
| **A preparation before the first attempt** | The agent fetches in one slot and starts nothing. The scheduler takes its queue back, and the overflow rule moves an input if the copy is faster than the wait so far. |
| With that, move every task off a preparing node | A task without holders then visits all nodes, and each starts a fetch. Only the tasks that the node holds are taken back, and they overflow only to prepared nodes. |

A job that now ends early would cancel the others' fetches, so they continue for up to five minutes. The last idle image is exempt from the bound while there is room.
The tree's fan-out fell from three to two, which takes a quarter off an inner node's traffic and adds three levels of one chunk each.
In the scheduler's simulation, 400 short tasks on 40 nodes, of which four prepare in 10 s and the others in 300 s, end within 15 s.

## Mistakes in the method

- The image's jobs had a timeout of 100 s each and ran on the client that the next benchmarks waited for. That cost seven minutes and the `scan` figure.
- The samples of CPU time were too large to fetch until they were compressed.

## Questions for the second run

The fixes above were tested only in simulation, and the tail that they address needs hundreds of unequal machines.

1. What do the first and later jobs in a new image take now?
2. Does `scan` scale, and is the paced reconciliation enough after all storage nodes restart?
3. Does `filter` reach 1 s with `--min-job-cpu-percent 40`, and what does that cost the writes?
4. How near is `job cat` to a plain TCP stream between the same machines, and do 400 simultaneous small jobs end within 5 s beside the main job?

## The second run

Commit 686af622 on a new set of machines, held for 20 minutes, without version 3. This set was noisier: in every job but one the hypervisor took 1.8 to 3.1 cores of some metadata host.
Without a job the write p99 was 166 ms. No write failed.

| Run | Job, s | Write p99, ms |
| --- | --- | --- |
| `filter` | 2.21, 1.99, 1.41 | 376, 416, 226 |
| `bash` | 3.33 | 377 |
| `python`, twice | 6.36, 2.54 | 2,720, 180 |
| `files`; on stdout | 7.20; 2.52 | 388; 237 |
| `scan` of 480 inputs, from the disk and again | 0.83, 0.68 | 242, 178 |
| `filter` with the kills | 4.07 | 1,019; longest 1,449 |
| `filter` beside 400 small jobs | 2.28; the last small job 3.1 | 412; a GET's was 83, and 35 before |
| All storage nodes killed and started | | 1,556 for 4 s, then 177 to 329; 128 to 153 before |
| 5,000 inputs in the new image of 1.55 GB | **39.5** | |
| Later jobs in it, alternating with `host` | 1.15, 0.71, 0.77; `host` 0.59, 0.75, 0.90 | |
| `job cat` of 819 MB | 13.4, 9.4, 5.8; four plain TCP streams took 4.6 | |

Every answer of `bench` was verified, except that `files` met my timeout while it listed its stdout objects, after both jobs' bytes had been compared. Of the image's jobs only the lines were counted.

- **The image.** The first job fell from 109 to 39.5 s, and later jobs no longer fetch. The three changes were measured together, on different machines. It is still four times the 10 s of `tar` on one core of a client.
  That is about the time in which the median node had the image before, so the early nodes gain little. My guess is that a child at the top of the tree unpacks no faster than it serves its own children on one core. The storage nodes' samples were not fetched.
- **`filter` cannot be compared between the runs.** Its slower jobs spent 1.4 to 1.5 s listing, and the fastest 0.6 s. Since the first run, a job's results [no longer start Raft's cycles](writes-beside-jobs.md), which costs a tenth on one machine. I dropped the
  trial of `--min-job-cpu-percent 40`, which this noise would have hidden.
- **The first `python` job** met a metadata host that lost 3.1 of its four cores. The host was found slow and handed over its leaderships 3.8 s after the submission.
- **`job cat`** uses one gateway, which had 0.7 cores busy. Its best run reached 77% of the link and its worst 34%; the cause of the spread is unknown.
- **`scan` of 1,900 inputs** timed out in the benchmark's own preparation: each client compresses all of the data, to know the answers.
