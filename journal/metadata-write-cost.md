# What a write costs the metadata hosts

## Problem

At 15,000 small writes a second on eight metadata hosts and two witnesses, one write cost them 1.7 ms of CPU, kernel included, and their CPU
set the writers' p99. The aim was 0.6 ms. Eight gateways and 16 shards make 128 streams of 117 writes a second each, so a command
carries about one write, and whatever is paid for a command is paid for a write.

## Budget

For one write, over all five replicas. A fifth of the writes replace an object, which costs six more rows on each replica.

| | Before | Floor with this layout | Now |
| --- | --- | --- | --- |
| Rows | about 38: also writer, bucket, pending and applied state for each command (reasoned) | 21: object, two copies, overwrites | 22 to 24 |
| Point reads | 5 | 1: only overwrites | about 1 (reasoned) |
| Pebble batches | about 3.5 (reasoned) | | 0.04 to 0.1 |
| Commands | 0.88 | 0.80 on a 4 ms grid, with finalizations riding along | 0.87 |
| Log entries | 0.82 | 0.41: one for each shard, site and tick | 0.56 |
| Raft packets | 1.8 | 0.5: two peers, each 2 ms | 0.66 |

A longer tick hardly lowers the commands: at 8 ms they are still 0.65. So the work went into making a command cheap, not rare.

## Each change

A local cluster with that metadata layout (the constants in `internal/devcluster/layout.go` changed; 4 storage nodes; `GOMAXPROCS=5`) on an otherwise
idle 32-core VM: `mobula bench write --rate 15000 --size 4096 --duration 8s --costs`, three alternating runs. CPU is that of the metadata
processes. The databases are small, so compactions and lookups cost less than at full size. The VM lost CPU to its host, so latencies say little.

| Step, added to the ones above | CPU, µs | Raft packets | Entries |
| --- | --- | --- | --- |
| Before | 726, 611, 638 | 1.6 to 1.8 | 0.77 to 0.82 |
| The Pebble batch stays open | 569, 550, 574 | 1.7 to 1.9 | 0.81 to 0.84 |
| A key filter, and replicas that serve nobody apply once in 50 ms | 511, 486, 512 | 1.6 to 2.0 | 0.77 to 0.87 |
| The other site's second replica gets entries once in 50 ms | 502, 494, 504 | 1.5 to 1.6 | 0.83 to 0.88 |

The next steps were measured later, on a VM that kept its CPU. Each pair is the commits before and after the step.

| Step | CPU, µs | Raft packets | Entries | Commands | Gateways' socket writes | PUT p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before pacing | 633, 568, 570 | 1.9 to 2.2 | 0.82 to 0.90 | 0.93 | 1.07 | 40, 34, 33; 502, 71, 68 |
| The loop paced at 2 ms, and no goroutine for a proposal | 483, 482, 482 | 0.60 | 0.62 | 0.93 | 1.07 | 38, 37, 37; 59, 76, 68 |
| Commands kept on the grid, among unrelated commits | 507, 502, 491 | 0.67 | 0.57 | 0.86 | 1.01 | 38, 38, 39; 55, 61, 62 |
| Before the next step | 486, 499 | 0.66 | 0.56 | 0.87 | 0.98 | 36, 36; 93, 55 |
| One goroutine builds a tick's commands and then queues them | 494, 493 | 0.66 | 0.56 | 0.87 | 0.64 | 36, 36; 67, 90 |

A third run of the last pair lost CPU to the host and is left out. Serving proposals without goroutines showed no gain by itself, in runs that were too noisy to rule one out.

On 300 real storage nodes, single runs that include other changes, a write cost the metadata machines 1.32 ms before the pacing and 1.1 ms with it, of which the processes 0.69. So the aim is missed; [host-cycle.md](host-cycle.md) continues.
The rest is mostly packets: each passes a tunnel on the host's own cores, and a write still needs about 0.5 requests, 0.75 replies and 0.66 Raft packets, each sent and received.

### The open batch

Half of the rows were ones that the next command rewrites. Options:

- *Write them only before a flush.* Pebble decides when a memtable ends, and a table without them would be a state that no log index describes.
- *An overlay that queries merge with the database.* Every scan would need it.
- *Write them once for each batch.* Batches held one or two entries, so that alone saved little.
- *Keep the batch open* (chosen). A reply needs only Apply's result. A reader that needs an uncommitted entry asks for the commit, and the next
  batch is then committed at once, so a shard with many reads behaves as before and one with few commits five times a second.

Replicas end their batches at different entries and must hold the same rows, so the slots of pending rows are still assigned for each command.

### The key filter

`Get` of a new key searched the batch, the memtables and every level, and ignores the last level's filter. A Bloom filter over the object table
takes 1.5 bytes for each object, 28 MB for a full shard. Filling it inside Apply was rejected, because one step over the tombstones of a mass
deletion has no bound. It is filled in the background at a quarter of a core for the whole host, and is replaced when new keys have used up its spare third.

### Pacing the loop

After those steps Apply was 29% of the process, and the rest was system calls and the scheduler: 6.5 context switches a write. Pacing each connection had
left the log, the appliers and the entries unbatched. Pacing the one loop that feeds them batches all of them, for about 1 ms on each of four hops: the p50 under load rose by 4 ms.
The trigger is the rate of log bytes. The earlier one, CPU use, switches pacing off as soon as pacing has worked.

The gateways' 4 ms grid had leaked: a sender whose reply arrived took the next batch at once, and finalizations left on their own timer.
Even on the grid, each command's goroutine queued its own frame, and the connection's writer woke up for the first. A guess that the frames of one tick
already shared a packet was wrong: it took 0.72 socket writes for 0.87 commands.

### Heap growth

On real VMs, clearing and first writing fresh memory was 15% of the process. A release build has no cgo, so Pebble's memtables and cache are in the Go
heap, and `GOGC=200` let the garbage grow to twice their size. A first touch cost 2.5 µs a page here, and 12 to 15 µs for memory that the VM had returned to its host.
The goal now follows the bytes that a collection scans. In one 40 s run of each on a loaded machine, one host's heap goal was 332 instead of 606 MB, and its page faults
for 1,000 of the cluster's writes 280 instead of 430. With a full cache the goal is about 130 MB above the live heap instead of several GB (reasoned).
Touching the memory at the start was rejected: it would help only a cluster's first minutes, and cost every local cluster gigabytes.

## Tried or considered, and not kept

`BenchmarkApplyChurn` is one replica's PUT, its deletion and the collection of its garbage: ten rows and one point read, 65 µs with the benchmark's own
work. Inserting the rows is 17%, the deletion's lookup 15%, flushes and compactions 11%, and the leader's scan of the garbage queue 15%.

| Option | Result |
| --- | --- |
| Sorting each batch before its commit | Insertions fell from 18.8 to 12.2% and the sort and the copy took it back: 70.7 against 70.0 µs |
| A 6 ms grid | 0.76 to 0.79 commands against 0.80 to 0.86, in overloaded runs, for 1 ms more latency (reasoned) |
| No copy index | Four of those ten rows at about 2.2 µs each, so 45 µs over five replicas, or half of that without deletes (reasoned). That is 2 to 4% of the hosts' CPU, and the orphan proof, repair, drain and `fsck` rest on the index |
| One garbage row for each blob, in log order | Three rows and most of the scan, about 4% with deletes (reasoned). A node that is down needs a second queue |
| One call for each host and tick | The slowest shard would delay the others' replies, and frames of one tick now share a packet |
| Holding replies until a round's other shards have applied | About 0.13 packets a write, for up to 2 ms beside a job (reasoned) |

## A read directly after its key's write

It waited for the finalization to commit. The plan was a message from the gateway to both lease holders, which would have doubled the gateway's packets
to the metadata hosts. But the finalization already passes both: one proposes it, and the other appends it half a round trip later. They now note it
as it passes, and a lookup whose key's last pending write is noted returns that record. A blocked lookup also asks a writer in its own site to send its
finalizations at once, since a busy one holds them for up to 15 ms. Listings still wait for the commit.

The model has two broken variants of this: trusting a resolver's verdict, which can lose to the writer's abort, and ignoring a later staged write.

`mobula bench operations` on four otherwise idle cores, two alternating runs, p50 in ms:

| GET directly after the PUT | Before | After |
| --- | --- | --- |
| In the writer's site | 23.0, 23.9 | 2.2, 1.9 |
| In the other site | 14.0, 32.8 (half of the keys take each) | 12.7, 13.3 |
| Any other GET | 1.6, 1.6 | 1.9, 1.6 |

`--no-parallel-commit` was removed in the commit "Read a staged record as soon as its writer's finalization is seen".
