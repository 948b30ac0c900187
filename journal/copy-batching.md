# Batching small copies

## Problem

On 300 one-core storage nodes at 15,000 writes/s, a write cost 3.7 to 3.9 ms of storage CPU, kernel included: 18% of the cores
that jobs run on. Each node received 100 copies a second, too few for its group commit to join any, so each copy had its own
message, answer, fsync and about 20 context switches. The bytes were a small part.

## Budget

For one write of the mix (mean 11 KB, two copies) on that layout, over all storage nodes:

| | Release | Needed for 1.2 ms | Measured with 6 ms batches |
| --- | --- | --- | --- |
| Messages with copies | 2 | 0.2 | about 0.2 |
| Fsyncs | 1.7 to 1.9 | 0.2 | 0.18 |
| Calls of garbage collection (computed) | 0.16 | 0.03 | 0.03 |
| Heartbeats (computed) | 0.04 | 0.04 | 0.04 |
| CPU of the process | 1.53 ms | 0.45 ms | 0.45 ms |
| CPU of the machine, with the network's tunnel | 3.87 ms | 1.2 ms | 1.33 ms |

One batch costs a node about 7 reads, 2 writes, a `pwrite`, an `fdatasync`, 5 polls, 9 futex calls and 15 sleeps of the Go runtime's
[monitor thread](runtime-wakeups.md), and 0.9 ms in the process (`perf trace`, 60 batches a second, shared machine). The blobs above 64 KiB, 1% of the writes, still travel alone.

## Options

| Option | Result |
| --- | --- |
| Wait on the storage node for more copies | Not built. At 100 copies a second, 9 ms joins two, and every message remains. |
| Keep a gateway on one pair for a fixed number of blobs, and send each at once | Not built. It shares fsyncs only while the disk is the bottleneck, and saves no packet. |
| Choose the nodes when the interval ends | Not built. The record names the nodes, so it would wait too, and then again for the shard's own tick. |
| **Choose the nodes when the batch opens, stage each record at once, send one message to each node** | Below |

The record's path is the longer one, so the copies' wait is mostly hidden. On 300 machines with 6 ms, 6% of the copies took over 40 ms and 0.4% over 60 ms, against
42% and 1.1% for copies and record together. That slack is why the interval is now 9 ms. The gateway's counters `copies_over_*` and `staged_writes_over_*` give these shares.

With 40 storage processes on one loaded machine, 3,750 writes/s of the mix, 6 ms, this change alone (one run each):

| For one write | Before | After |
| --- | --- | --- |
| Fsyncs | 1.75 | 0.30 |
| Socket writes | 1.95 | 0.49 |
| Context switches | 38.6 | 10.8 |
| CPU of the processes | 1.26 ms | 0.46 ms |

How the pairs take turns, and how evenly an upload spreads, is in [placement.md](placement.md).

The cost is latency where the record's path is short. On a quiet 32-core machine at 15,000 PUT/s, p50 is 33 ms with 6 ms batches and 35 to 36 ms with 9 ms (separate series, over 4 and 16 shards).
128 clients in a closed loop see 32 ms, where an idle cluster takes 23. The guess that such clients move in step, and would gain if a batch left after 3 ms without
an arrival, was wrong: 3,948 to 3,955 PUT/s with that rule and 3,948 to 3,970 without, in three alternating runs. It was dropped.

## When not to batch

- Below 800 blobs a second a gateway sends each at once, so an idle cluster keeps its latency. The rate is taken over the last 128
  blobs, so a short upload also gets different nodes for each file.
- A batch above TCP's congestion window takes several round trips. A busy gateway returns to a node only once a second, and Linux resets
  an idle connection's window to ten segments: 14 KB with packets of 1,500 bytes, so 83 KB would take three round trips. A batch is therefore cut at the window that
  `TCP_INFO` reports. This follows from RFC 5681 and was **not measured**: the test networks have packets of 60,000 bytes, and the kernel had no `netem`.

## The receiver's window

On 300 storage nodes, 1.3% of the copies took over 60 ms, which is about the share of blobs above 64 KiB. `ss` showed a peer's window of 83 KB on every rarely
used connection: Linux starts there, and widens it only as bytes arrive. So a large blob, and even a batch, took several round trips whatever the congestion window was.

| Option | Verdict |
| --- | --- |
| Ask operators to raise `net.ipv4.tcp_rmem` | Rejected: the default must be right, and it would apply to clients' connections too |
| `SO_RCVBUF` alone | Rejected: it ends the automatic growth that bulk transfers need |
| **`SO_RCVBUF` before the handshake, and then `SO_BUF_LOCK` to restore the growth** | The window starts at 2 MB |

On six new servers 20 ms apart, the first 24 PUTs of 1 MB had a p50 of 199 ms and a maximum of 432 ms before, and 72 and 120 ms after (one run each, in that order, with new processes).
The gain needs a `net.core.rmem_max` of 2 MiB, and was seen only on Linux 7.3; older kernels cap both. So a batch is also cut at the receiver's window.
The gateway's listener keeps the default, since clients that have not authenticated could fill those buffers.

The machines' congestion control was BBR. Reno changed nothing on the six servers: p50 58 and p99 142 ms, against 51 to 63 and 138 to 209 ms.

## A node that stops

A whole batch now waits for one hedge, and the transport suspects a silent node only after 250 ms. So a node that has owed an answer for 50 ms gets no
new batch. Six storage processes, 15,000 PUT/s of 4 KB for 6 s on a quiet 32-core machine, alternating, with 6 ms batches and that rule together. A third
pair of runs lost a third to a half of its CPU to the host, and neither version kept up.

| | Before | After |
| --- | --- | --- |
| No fault: p99 | 65, 126 ms | 41, 42 ms |
| No fault: storage CPU for a write | 206, 204 µs | 83, 82 µs |
| One node paused for 3 s: p99; longest stall | 155, 155; 271, 276 ms | 47, 43; 169, 162 ms |
| One node killed: longest stall | 114, 141 ms | 88, 133 ms |

The hedge delay is three times the average latency, and that average included hedged writes, whose latency contains the delay. With a third of the writes
hedged it has no fixed point. Writes that a replacement completes no longer count. That was found by reading, and its own gain was not measured.

## Garbage collection

Each shard's leader called every node every 2 s: 2,400 calls a second on this layout, each for two or three deletions, and nearly as many as
the batches. The passes are now spaced for 400 calls a second in all, so space returns after 12 s there. A page still holds 4,096 copies, so the
[rate of a pass](garbage-collection.md) is unchanged. The 1.33 ms above includes this change; its own share was not measured.
