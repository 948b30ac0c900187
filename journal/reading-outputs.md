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
