# Idle threads, TLB misses and what else a flat profile hides

## Problem

A 4 KB PUT cost 470 µs of CPU on all nodes, against a target of 300, and [no function had more than a few percent](row-buffer.md). A flat profile also results from costs that are spread over all functions.
Three such costs had been tried on saturated, shared cores, and dismissed as noise. On a quiet machine each of them shows.

## Result

`mobula bench write --size 4096 --rate 0 --concurrency 2048 --warmup 3s --duration 5s --costs` on a quiet guest with 32 EPYC cores, alternating. The later build is 4b12b43, which has unrelated changes too.
Version 4's first run was the machine's first, and touched its memory for the first time.

| | CPU for a PUT, µs | Gateway; metadata; storage, last pair | PUTs a second | p99, ms |
| --- | --- | --- | --- | --- |
| Version 4 | 672, 475, 478 | 252; 155; 71 | 29,500, 39,300, 40,000 | 160, 93, 93 |
| Now | 409, 388, 401 | 182; 150; 68 | 39,600, 43,100, 42,300 | 97, 89, 85 |
| Version 4, `--overwrite-fraction 0.9` | 517, 510, 535 | 258; 202; 75 | 36,200, 37,400, 35,800 | 104, 98, 109 |
| Now | 440, 418, 433 | 181; 184; 68 | 38,900, 41,500, 40,500 | 92, 76, 85 |

**The targets of 300 and 360 µs are missed.**

## Each change

The same command for 4 s, on another such guest whose host withheld 5 to 13% of the CPU time. Three rounds of all rows in turn.

| Step, added to those above | CPU for a PUT, µs | Gateway; metadata; storage, last round | p99, ms |
| --- | --- | --- | --- |
| Version 4, for comparison | 800, 615, 616 | 314; 210; 92 | 214, 154, 151 |
| Version 5's fixes | 623, 646, 632 | 316; 217; 99 | 183, 177, 174 |
| A gateway's processors follow its load | 592, 555, 543 | 241; 212; 90 | 191, 144, 140 |
| Huge pages for the Go heap | 553, 499, 494 | 223; 188; 83 | 177, 142, 139 |
| Profile-guided optimization, with a profile of writes alone | 503, 481, 468 | 214; 174; 80 | 132, 121, 120 |

On the quiet host, metadata and storage gained only 3 to 9% in all. Whether the last two steps gain less there, or unrelated changes cost the rest, was not separated.
On four saturated cores, where the processors stay as they are, two clusters of one gateway each ran at the same time: a PUT took 547, 488 and 517 µs before these changes, and 514, 452 and 488 after.

### Processors

A request makes a goroutine runnable about five times, three of them for the read with which `net/http` watches the connection. With idle processors each wakes a thread.
`GOMAXPROCS=4` on all nodes took the gateways from 304, 263 and 276 µs to 203, 208 and 207, and their context switches from 2.1 to 0.6 for a PUT. The other roles gained little.

| Option | Verdict |
| --- | --- |
| Always four processors | Rejected: large transfers need more |
| A connection that ends that read at once | Not built. It needs a wrapper above TLS, and then `net/http` no longer runs the handshake. A disconnection would cancel nothing |
| **Double the processors after 50 ms above 85%, and reduce them after 1 s** | Chosen, for nodes that are only gateways |

A sudden load on 32 cores has all of them after 150 ms. Tasks and scans cannot wait that long, so other roles keep theirs. **A gateway of four cores gains nothing.** The effect on the rate of one large transfer was not measured.

### Huge pages

Distributions that set transparent huge pages to `madvise` give Go's heap none. The runtime maps each 4 MiB of growth anew, which drops an earlier request. So a node allocates a slice as large as its expected heap,
marks it and frees it, all without touching it. A larger heap continues in small pages, and so does Pebble's memory in a build with cgo. The program's text already had huge pages on this kernel.

**Costs.** An idle node has 6 to 11 MB more resident. A first touch clears 2 MiB, which took [up to 7 ms](host-cycle.md) on a VM. With fragmented memory it may wait for the kernel's compaction; that was not measured.

### The profile

`scripts/record-profile` records writes with deletes and two kinds of job. A full build takes 6.3 CPU minutes with it, and `-pgo=off` leaves it out. Its effect on jobs was not measured by itself.

### Fewer steps in a staged write

Each write made a context with a timer, and waited in five selects, one of them with another timer if its record was faster than its copies. The chain has a timer for all its writes, so they now wait on that,
and the context starts only once something is slow. A cancelled request notices that up to half a hedge delay later. Socket calls no longer allocate a closure.

Two clusters of one gateway each ran at the same time on four cores, three times. The gateway took 159, 150 and 144 µs before, and 153, 138 and 138 after. The p99 was 314, 307 and 320 ms, and 344, 339 and 308, in a closed loop on saturated cores.

## What version 5's fixes cost

About 3% of a small write, in the two warm rounds above; labels with headers and tags are part of that. [Bursts](narrow-link.md#bursts) were refused, and no longer are.
The third fsync of a large copy is within the noise: the stores took 6.3, 5.1 and 4.7 s for a GB of 6.7 MB objects in version 4, and 5.5, 5.3 and 5.0 with it (`scripts/bench-transfers`, four cores of a loaded machine).
In a large cluster a storage node sends one [route ping](lost-routes.md) a second and answers about one, which is under 0.1% of a core (reasoned).

## The p99

Six servers with all roles on three cores each, 16 shards, tmpfs, no cgo, 15,000 PUTs a second for 55 s, and 90% deleted after 10 s. The servers were half busy. Two runs of each row, alternating; the first of all had cold memory.

| | p50; p99, ms | The p99 of a usual second | Of the second in which the memtables fill | Of the first second |
| --- | --- | --- | --- | --- |
| As built | 34; 68 and 33; 46 | 48, 44 | 105, 55 | 244, 150 |
| A flush sleeps 4 ms after each 2 ms | 34; 46 and 33; 45 | 45, 44 | 48, 50 | 134, 137 |

So flushes make the worst seconds after the start, and a second of 56 to 115 ms came 21 s later, without a flush on the observed server. The sleeps were not kept: on a disk, [the pacer](writes-beside-jobs.md) already slows a flush more than that,
and only a sync as fast as that of tmpfs disables it. A collection ran every 0.75 s and marked for 5 to 30 ms, or up to 70 ms in the slow seconds.

At 70% of their peak, servers of two cores had a p99 of 60 to 184 ms in each 5 s. [Real servers](write-limits.md), which also lose time to a tunnel and a hypervisor, were not run for this.

## Tried, and not kept

| Option | Result |
| --- | --- |
| A timer slack of 0.3 ms for the whole process, which needs no privilege | The runtime's monitor thread took 26 instead of 38 ms a second on a metadata node, and 15 instead of 27 on a store. The metadata nodes' total did not change (one run each) |
| `GOMAXPROCS=4` on metadata and storage nodes | 160 to 167 and 74 to 75 µs, against 164 to 237 and 78 to 131 |

## What stands in the way

Shares of `perf` profiles on saturated cores, before these changes:

| Role | Shares |
| --- | --- |
| Gateway | System calls 23%; `net/http` outside the handler and those calls, about 18%; staging and batching 19%; the signature and MD5 8%; encoding and encrypting the copies 5% |
| Metadata, at 4,100 writes a second | Applying on five replicas 31%; the Raft loop and log 29%; the runtime's scheduler and monitor thread 22% |
| Storage | System calls 58%; the monitor thread, whose sleeps are among them, 16% |

The floor of 130 µs has no room for `net/http`, or for five replicas that each decode a write and insert its rows. Deadlines that are set only when they become earlier, pooled payloads of small copies and
a mutation decoded into one allocation would each save about 1% of a write (estimated from these profiles).

## On six real servers

Three clusters of 4b12b433 and three of version 4 ran at once, each on its own six four-core servers and two-core witness: 15,000 PUTs of 4 KB a second for ten minutes, 90% deleted after 30 s. Every key was read back.

| | 4b12b433 | Version 4 |
| --- | --- | --- |
| p50, ms | 52, 55, 52 | 53, 59, 57 |
| p99, ms | 544, 241, 208 | 360, 263, 248 |
| Requests that were not sent, or failed | 23,536, 0, 0 | 7,256, 11,094, 0 |
| The servers' busy time, % | 50 to 72 | 56 to 74 |
| Their peak memory, GB | 2.4 to 3.5 | 1.6 to 1.9 |

**The tail has not improved.** The servers are about three points less busy, and the best minute of the last cluster still had a p99 of 110 ms. In the first cluster's worst minutes the hypervisor took 38 and 47% of a server for ten seconds at a time.
The memory is that of [the collector's goal](collector-cost.md) and of the huge pages, which were not measured apart.
