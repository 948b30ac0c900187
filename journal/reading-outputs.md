# Reading and shuffling outputs

## `job cat`

200,000 outputs of 4 KB took 36.5 s on 476 storage nodes. I could not profile that cluster. A batch of 8 MiB calls every node of a site and waits for the slowest,
and only five batches were in flight, so one slow call in a few hundred sets the rate. That is a guess from the code, and these changes are **not measured on many nodes**:

- Once seven eighths of a batch have arrived, the rest is also requested from the second copy, after as long again. That wastes at most an eighth.
- A failed call is repeated at once, and not after all others have returned.
- The read-ahead grows with the cluster, from 4 to 12 batches. A stream then holds up to about 100 MiB of small outputs.

On one machine of 32 cores the 200,000 outputs take 1.3, 1.8 and 1.3 s. Outputs of 1 to 8 MiB were opened one after another, each after a read of its last byte. They are now read ahead too:
200 outputs of 4 MiB took 2.1, 2.4 and 2.7 s on four cores, and now 1.3, 1.4 and 1.3 s.

`cp -r` does not use this. It is bound by creating and syncing local files, and a bulk request would need an authorization and a framing for each object.

## What `job cat` waits for on many nodes

Version 4 took 8.1 to 10.4 s on 476 nodes, and once 20.8, with its gateway 66% idle. Four TCP streams took 4.6 s, which is 178 MB/s. The scenario `stdout` of `TestLargeJob` reads the same 819 MB
from 476 simulated nodes over such a link, and adds one suspect at a time. Simulated ms, one run each:

| Network | Before | After | The writer's wait for the listing; for bytes; in its writes, after |
| --- | --- | --- | --- |
| The link alone | 4,978 | 4,862 | 1; 258; 4,600 |
| Each node also stalls for 50 to 500 ms, every 10 s | 5,217 | 5,123 | 1; 518; 4,600 |
| The first packet to each node is also up to 2 s late | Not run | 6,779 | 1; 2,175; 4,600 |
| **The link alone, but both directions share its rate** | 9,216 | 9,216 | |

- **My guesses were wrong.** The listing and its credit cost a millisecond, since they overlap the reads; with a busy metadata host the whole listing takes 0.5 s. The read-ahead hides the stalls.
  [The memory budget](bugs/n832-job-cat-exhausted-gateways.md) does not bind either: a stream reserves about 150 MB, and may read ahead up to 512.
- **The last row has the measured time.** A gateway receives each byte and sends it again, while the TCP streams crossed each machine once. Two later streams on 476 real nodes took 9.3 and 12.3 s, of which they waited
  0.1 and 0.3 s for the listing, 0.4 and 0.3 s for bytes, and **8.8 and 11.7 s in their writes to the client**. In the first the gateway received 93 and sent 94 MB/s, together about the rate of the TCP streams.
  I had blamed [the one thread](full-layout.md) that carries those machines' packets, but networking took only half a core. The runs without Mobula below decide it.
  I did not spread a stream over several connections or gateways, which would need a framing of the outputs in the API.
- **The first stream opened up to 1,900 connections.** Ranges were `Bulk` calls, which rotate over four connections to each node, and a hedge opens four more to the other site. A reply of up to 64 KiB from the same site now
  uses the connection for small blobs, which a gateway that takes writes has open and warm. Reducers save the same connections. The simulation has no TLS, so that gain is not measured.
- **All 13 batches were requested at once,** so the first arrived with the last, in a burst of 100 MB from 238 nodes. Now four arrive at a time, and one that lacks only its late replies no longer counts.
  The first byte comes after 190 ms instead of 375.

| Between real machines of one site, MB/s | |
| --- | --- |
| One TCP stream, in writes of 1 MiB, 64 KiB and 4 KiB | 169, 149, 179 |
| A relay of one stream | 218, 211, 182 |
| A relay that fetches each 8 MB in 240 calls to 4 machines | 150, 178 |
| **The same from 238 machines,** among 500; with at most 48 calls at a time | 103, 119; 129, 134 |
| `job cat` from 3 storage nodes | 157, 156, 156 |
| `job cat` from 238, on the machines of that relay | 113, 111, 130 |
| Version 4, alternating with it | 46, 59, 67 |

The relays are a few lines of Python. So the directions do not share a rate, which was the last wrong guess: a machine that receives from hundreds of others sends more slowly, whatever its program. Why, inside that virtual network, is not known.
Fewer calls at a time would gain a tenth or two there, and were not built, since a stalled node would then hold a slot. On other machines the same code had 66 and 88 MB/s, without a relay beside it.

With `--log-level debug` a gateway logs `stream of outputs ended`, with the three waits, the hedged bytes and the slowest node.

## Following a running job

Rows commit in any order, so a reader must know that no earlier task is missing.

| Option | Objection |
| --- | --- |
| The client fetches in any order and sorts | It needs a disk as large as the outputs |
| The scheduler reports its earliest unfinished task | Work in the loop that limits a job's rate, and unknown until the listing ends |
| **The gateway lists the job's tasks itself** | Chosen. One more scan of the snapshot, and 8 bytes for each task |

A scan resumes after the last row that was sent. Rows overlap, so its first page reads the bounds of all earlier rows; its pages start at 256 results, since it often stops at the first.
The reply is the ordinary one, whose trailer follows the job's end, so a broken stream is never taken for a complete one. I planned frames with heartbeats, but the client already waits 15 minutes
on a gateway that answers its health check, and then resumes by offset. A job with a reduce phase, or with one input, is read after its end.

`run | head` used to return after the job, because nothing was printed earlier. The command now holds its SIGPIPE back until then.
A semaphore at package level, for the listings, hung the simulation, whose gateways share one process.

## The shuffle

The aim was 0.7 of GNU sort's time. It is missed. `scripts/bench-outputs` with 512 MiB, on four cores that also run the whole cluster:

| Seconds | Before (cd8349f4) | After (7206f69b) |
| --- | --- | --- |
| GNU sort | 2.9, 3.2, 3.4 | 3.3, 3.7, 3.3 |
| 16 reducers | 4.6, 5.5, 4.7 | 5.4, 5.8, 5.8 |
| Ratio | 1.6, 1.7, 1.4 | 1.6, 1.6, 1.7 |
| 200 tasks that print 4 MiB | 2.4, 2.6, 2.8 | 3.1, 3.0, 3.2 |
| 200 tasks that print 1 MiB | 1.0, 1.1, 1.2 | 1.0, 1.0, 1.1 |

The detector of text now skips eight bytes at a time, the partitions' buffers double and are reused, and hidden outputs have no MD5. The first two take `BenchmarkPartitionLines` from
2.7, 2.8 and 4.3 CPU seconds to 1.6, 2.0 and 2.2 on a loaded machine. The whole job did not gain. Plain large writes became about a fifth slower between the two commits, between which copies gained their parity; I did not separate the two.

The last rows show the limit. Storing a MiB in both sites takes these four cores 3 to 5 ms, or up to 20 ms of CPU, and a shuffle stores its bytes twice: by that rate, about 4 of its 5.5 s.
In a profile of tasks that print 1 MiB, the page cache of the two copies took 3.5 ms, TLS and sockets about 4, the emulated link 1.9, and MD5, which the ETag needs, 1.7.
I expected the local copy's RPC framing to matter. It is about 1 ms, so I left it.

The next step is to keep a shuffle's intermediate outputs on their own node only, and to run a task again when they are lost. That removes a quarter to a half of the bytes' cost, and needs a way to undo a committed result.
