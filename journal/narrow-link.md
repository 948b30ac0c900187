# Small writes on a narrow link

**Problem.** After 20 s at 120% of an 8 MB/s link, no PUT succeeded, even at 35% ([N835](bugs/n835-narrow-link-collapses-writes.md)).
Each slow copy was hedged up to seven times, and the copies of failed writes stayed in a queue of 128 MiB for each connection.

## Options

Only the last was built. The others were rejected on paper, for these reasons.

| Option | Why not |
| --- | --- |
| A token for each hedge, unless the transport suspects the node | Pings queue behind the copies, so a full link makes every node suspect. And 200 tokens are 200 MiB, or 26 s of that link. |
| Only drop queued copies at their deadline | A FIFO queue under overload then serves each copy just before its write fails. The kernel's buffers cannot be emptied either. |
| Refuse while a site's latest answer took over 1 s | It reopens to the whole backlog at once. Twelve connections that share 2 MB/s then take 6 s for 1 MiB each, and the transport closes them after 3 s of silence. |
| A window of unanswered bytes for each site | A silent node's copies would hold it. Excluding them needs an order among connections that TCP does not give. |
| The gateway's limiter | It counts requests, admits at least 512, and does not cover tasks' outputs. |
| **A window of the bytes of unfinished writes** | Chosen. A hedge ends the write, so a silent node holds nothing for long. |

## Design

- The window has no limit until a write takes over 1 s. It then becomes what the path has carried in 1 s, and at least 1 MiB. Quicker writes widen it by up to their size. A write waits [for up to 7 s](#bursts), and then gets `SlowDown`.
- A hedge costs a token for each 32 KiB. The first hedge of a node that has answered nothing for half the hedge delay is free, unless the window has seen congestion within 5 s.
- The transport drops any request whose timeout has passed in its queue. That covers the backlog from before the window has a limit.

## Results

One run each, on a shared machine, with open-loop PUTs through two gateways. The figures are shares of the link's rate.

| Link, object | Offered | Confirmed before | Confirmed now | Link use now |
| --- | --- | --- | --- | --- |
| 8 MB/s, 200 KB | 120% | | 98% | 100% |
| | then 35% | 0% | 35% | 37% |
| 3 MB/s, 1 MB | 60%, from the start | | 56% | 84% |
| | then 800% | | 89% | 96% |
| | then 60% | | 60% | 62% |

The 84% are free hedges, while the estimate of the usual latency still rises from zero.

**Not measured:** K24, whose scripts need 20 idle cores, and the peak write rate. A write takes two more mutexes.
A path whose latency exceeds 1 s at any load leaves each writer 1 MiB at a time.

## Bursts

The wait was 1 s at first. On starved CPUs, a model tester's bursts of 128 PUTs of 1 MiB then had 15 to 106 refused, where version 4 took such a burst in 8 s.
A fixed number of clients is served best by a long queue, and an open loop above the path's rate by a short one.

| Option | Verdict |
| --- | --- |
| Always wait 7 s | Rejected: an overload leaves a queue of 7 s, which takes 11 s to drain at 35% load |
| Wait 7 s, newest first behind a backlog | Rejected: it starves some of a fixed number of clients, and the link stays full for 7 s after an overload |
| Wait 1 s once the queue has not been empty for 7 s | Rejected: the queue of a fixed number of clients is never empty |
| **Wait 1 s once a wait has timed out, or the queue exceeds its peak of the first 7 s** | Chosen. A fixed number of clients causes neither, unless their turn takes over 7 s |

A local cluster on two cores of a loaded machine, and `bench write --size 1048576 --rate 0 --concurrency 128 --no-retries --duration 5s`, alternating:

| Build | `SlowDown` | Other errors | Confirmed |
| --- | --- | --- | --- |
| Version 4 | 0, 0, 0 | 0, 0, 32 of the network | 387, 202, 222 |
| A wait of 1 s | 17, 53, 100 | 0, 0, 0 | 446, 418, 281 |
| Now | 0, 0, 0 | 0, 0, 72 of the network | 367, 192, 198 |

The network's errors were not examined. The short wait confirmed more writes in that time; why was not examined either.

**Cost.** On the 8 MB/s link at 120%, the slowest writes take up to 5.4 s in the first 8 s, instead of 3.4 s. Then they take 2.5 s as before, and 2 s after the overload 0.4 s, in both builds.
They confirmed 95 and 88% of the link's rate (one run each, side by side). A run that shared its cores with a build confirmed 64%. An overload that ends within 7 s can leave a queue of 7 s.

## Large uploads

The window above covers writes of up to 1 MiB. Larger ones [failed late](bugs/n1076-late-errors-on-a-narrow-link.md), because a narrow link looked like a lost node.

| Option | Verdict |
| --- | --- |
| Chunks in the window of small writes | Rejected: the chunks of one paused node or slow disk would hold it, and stop all small writes of the gateway |
| A timeout for chunks in the send queue | Rejected: a single upload has 32 chunks in flight, which are 20 s of such a link, and would fail although it is alone |
| Fail every upload that has had no answer for 8 s | Rejected: it has used the link by then, and a long upload loses all its bytes |
| The receiver reports slow frames; a window for each such node | Built. Of 25 uploads 9 succeeded, but five failed at their commit after 40 s: 24 chunks in flight left Raft too little of the link |
| One window for all such nodes | Built in d6cfce09, and undone: see below |

A local cluster with 1.6 MB/s between the sites. For 10 s it was offered 20 uploads of 2 MiB and five of 8 MiB, beside 60 small writes: five times its rate. One run each, on a loaded machine.

| Build | Uploads confirmed | Refused within 10 s | Later errors |
| --- | --- | --- | --- |
| Before | 0 | 0 | 24, up to 32 s after the last byte; one was unanswered after 40 s |
| One window | 9, within 42 s | 15 | 1, whose commit timed out after its transfer |

At 6 MB/s every request of that load succeeded. The link emulator delivers each read of up to 256 KiB at once, at the end of its time. For the second row it delivered packets, at the same rate.

**Why it was undone.** A slow frame does not prove that the link is the limit. A model tester ran these beside version 4 on the same cores:

| Case | One window | Version 4 |
| --- | --- | --- |
| The path to one of four nodes carries 100 KB/s | 12 uploads of 4 MiB in 30 s, the slowest in 169 s: no stream left that node | 95, the slowest in 13 s |
| Each connection carries 2 MB/s, as with packet loss, on a wide link | 2.4 MB/s and `SlowDown`: the shared window shrank to two chunks | 21 MB/s |
| One disk hangs, on a link of 3 MB/s | A median of 4.3 s: its chunks kept both slots | 1.3 s |

A further attempt has to size the window by the bytes delivered, wait only if the site's other nodes are slow too, and free an aborted writer's slots.

**Also left by that attempt.** Uploads that begin before the first report are all admitted. At 0.2 MB/s, where a connection got one packet in over 3 s, connections were still closed, and uploads failed after up to 27 s, in steps of under 10 s.
