# Making jobs yield to writes

## Problem

Job commits bypassed the gateways' limiter. With metadata hosts short of CPU, tasks ran on at full speed, the users' writes were refused,
and hedges and retries more than doubled the requests until shards lost their leaders. Spacing commits and retries by the node count had not helped.

The first design followed the queueing delay of writes. It failed on real machines, and [the second](#spare-cpu-instead-of-delay) follows spare CPU. Both are recorded here.

## The rig

A local cluster of four shards on four cores, with all seven metadata processes pinned to two of them (or to one), and the scheduler elsewhere.
A job names a million absent objects, so it commits results as fast as the shards take them and runs no program. The writes, 4 KB each and without
retries, run during the job's first 8 s (15 s on one core). Each figure is one run.

| Metadata cores; results; writes/s | Version | Write p50, ms | p99 | Job, s | Elections |
| --- | --- | --- | --- | --- | --- |
| 1; 300,000; 500 | The first release | 347 | 1,658 | 37 | 2 |
| | Bulk commit and credit | 39 | 200 | 25 | 0 |
| 2; 1,000,000; 700 | No job | 24 to 32 | 30 to 62 | | |
| | Bulk commit alone, four runs | 58 to 77 | 269 to 416 | 18 to 23 | 0 |
| | A rate alone, threshold 25 ms, three runs | 36 to 51 | 117 to 223 | 25 to 28 | 0 |
| | The same at 15 ms | 31 | 83 | 23 | 0 |
| | With the plateau and the bound in flight, 25 ms; 20 ms | 30; 34 | 83; 87 | 23; 23 | 0 |
| | **And ignoring short stalls, 20 ms** | 36 | 94 | 20 | 0 |

No write failed in any run. On one core, the p99 just after the job was 60 ms, against 57 before it.

## The signal (reasoned)

Run-queue delay, from the Go runtime or the kernel, sees only this host's CPU. The applier's lag misses the log's disk and the network. The latency of
a write that both sites acknowledge, less the lowest recent one of its group, covers every replica and device that a user waits for, and a failover's backlog
looks like any other queue. It misses the applier of the other site's lease holder, so hosts put their verdict in the Raft packets that they send anyway.

## The controller

`internal/credit` has a simulated host: one queue, 64 batches on offer, users who take 10% or 50% of it.

| Controller | Users' p99, ms | Job's share of the free capacity |
| --- | --- | --- |
| A rate: three quarters when congested, accelerating growth otherwise | 124, 128 | 59%, 61% |
| Growing a third as fast | 86, 99 | 62%, 59% |
| A plateau below the last congested rate, as in CUBIC | 60, 104 | 91%, 92% |
| The first, and a bound on the cost in flight | 69, 68 | 78%, 76% |
| **Plateau and bound** | 47, 50 | 94%, 98% |

A rate alone integrates its error for the 100 ms that feedback takes. A bound alone cannot go below one batch of 512 in flight, which on a few hosts is a job's full speed.

**A wrong guess.** Any congested interval at first lowered the rate. Real hosts stall for reasons that no throttling removes, and a stall of 45 ms every 0.3 s
drove the simulated job down to a sixth. Congestion must now also hold on average over about four intervals, and the job keeps 88%.

**No starvation without weights.** Weighted queues would give maintenance a share, but a page that waits for its share can outlast its caller's timeout, forever.
A bound of 2 s on the wait gives every client a floor instead: about 1,000 results a second for each job and shard. Many large jobs at once add their floors up.

**Not covered.** Compactions have their own slots ([compaction.md](compaction.md)), and take no credit; their cost shows in the signal. Repair and lifecycle
mutations travel in the users' batches, within their own rates.

## Retries

A request was hedged through all five replicas, and a refusal went straight to the next. Now only an attempt on a failed node is replaced freely. 5,000 requests to
a group that answers pings and nothing else could cause 20,000 hedges, and now cause fewer than 500. A lagging replica says "overloaded", which pins the retry to it, only if it
knows of no replica that keeps up. Requests that may be waiting for credit are not hedged for those 2 s.

Copies of small blobs keep their own hedge, after three times the mean latency. That already adds nothing in a general overload, and a budget would be wrong there:
a stalled disk that answers pings can need a hedge for a third of all writes.

## Small batches, and an overload by users

Batches of up to 32 results at first passed without waiting, for the sake of small jobs. But a hundred jobs at once send only such batches, and each costs a
log entry. They now wait too, in a level of their own that larger work cannot overdraw, and every request is charged for its entry.

With all metadata processes of 16 shards on one core, 12,000 writes a second were offered for 20 s, far above capacity. Another client's p99 was 1.4 s
meanwhile, with 10% refused. No election happened. Its p99 was 555 ms in the first 2 s afterwards, and 74 ms in the next 2 s, against 98 ms before (one run).

## On 300 storage nodes

The 200,000-input job beside 15,000 writes a second, with 4-core metadata hosts. The writes alone had a p99 of 70 to 72 ms.

| | Job, s | Write p99, ms |
| --- | --- | --- |
| No credit (`--max-queue-delay 1h`) | 2.86, 2.25, 2.47 | 122 to 210 |
| Credit | 4.86, 4.37, 2.73, 3.21 | 79 to 111 |

The job paid too much. The likely causes, from reading and from the simulated host: congestion during the listing of the inputs, while the average usage was
still near zero, set the plateau to 16,000 results a second on a host that needed about 45,000; and pages of inputs, charged at four times their cost, waited behind the commits.
The first reduction now starts from 60,000, and inputs go first. In the local rig that raised the write p99 from 95 to 106 ms (one run each).

## Delay that the job does not cause

With those changes, on machines where the hypervisor took up to 46% of a metadata host's busy time, the writes alone had a p99 of 73 to 166 ms. The 200,000-input
job took 1.2 to 3.0 s. But a million inputs took 21 s instead of about 6, and a threshold of 8 ms held the smaller job at the minimum rate, 16 s, and the writers
gained nothing from either. A fixed threshold had assumed that all queueing is the job's.

| Option | Verdict |
| --- | --- |
| No throttling while the host has idle CPU | Not built: it would miss a saturated disk or network, and steal counts as busy |
| A higher minimum rate unless the delay is severe | Not built: a host that is short of CPU would settle at the severe delay |
| A limit that follows the delay seen without deferrable work | Chosen: its mean plus three deviations, at most four times the threshold, so that an overload by users still throttles |

Hosts now exchange their delay instead of a verdict. Beside a simulated peer with a random delay of 25 ms on average, a job keeps its whole rate. If that delay begins only
with the job, it keeps 45%, because the two cannot be told apart until the rate has reached its minimum. The local rig did not change beyond its spread: a write p99 of
147, 112 and 95 ms, against 111, 112 and 145 before.

On the noisy machines, just after a restart, the 200,000-input job then took 3.0, 5.1 and 1.8 s where the fixed limit had given 14 to 15 s, with a write p99 of 133 to 204 ms.

**What failed.** A minimum rate of 10,000 instead of 1,000 was meant to bound the cost of a wrong verdict. The simulated host reached it in ordinary congestion, learned the job's own
delay as background, and the users' p99 rose from 55 to 321 ms at a share of 70%; and in an overload the bound in flight still held the job at 2,900. It was not kept. So a background
delay beyond four times the threshold still holds a job at about 1,000 results a second for each shard, 13 s or more for 200,000 inputs.

## Spare CPU instead of delay

The background estimate was a patch. On a quiet set of 300 storage nodes the job took 3.0, 3.6 and 4.7 s with a write p99 of 126 to 156 ms, and 1.6 to 1.8 s
without admission, with a p99 of 191 to 213; the writes alone had 74. Delay has two faults as a signal. It does not say who caused it. And it appears only after the harm: the
controller needed 100 ms and more to react, and a second to recover, in a job that should take one or two. The slow "first job of a cluster" was mostly this too.

| Option | Verdict |
| --- | --- |
| Delay, with a high guaranteed rate | Not built: a noisy host would always be at that rate, and a quiet one still reacts late |
| The Go scheduler's latency, as in CockroachDB's elastic CPU | Not built: stolen time raises it too, and it misses the kernel's and other processes' share, here half of the load |
| A fixed share of the cores | Not built by itself: an idle cluster would be as slow as a busy one. It is the floor below |
| Recent usage plus the busiest host's distance from 75% of its cores (chosen) | Known before the job starts, linear in the job's rate, and without state to recover |

Stolen time counts as neither busy nor idle. In the simulated host, a hypervisor that takes 30% leaves the job 57% of its rate. If a result costs half or twice the
estimate of 20 µs, the users' p99 stays within 12 ms of the round trip. On VMs, traces gave 7 to 15 µs for applying a result. CPU says nothing of a disk or a link; there the 1,536 results in flight for each shard bound the queue. That was not measured.

### Bytes and slices

With that signal alone (batches of 256), on Medium's metadata hosts and gateways with eight large storage nodes, four runs gave 1.6 to 2.3 s and a p99 of 88 to 105 ms. In six others the p99 was 158 to 261 ms; where we had counters, the copies were slow: eight
storage nodes are too few for the writes. The job raised a Raft connection from 0.5 to 4 MB/s. An execution trace showed no single culprit: an applier's longest run went from 3 to 7 ms to 11 to 18,
every wake-up waited about twice as long, and a collection took 8 to 20 ms once a second. TCP was a wrong guess: under CUBIC no socket had unsent bytes, and BBR was not clearly worse.

So each piece of a job's work should be small. S2 leaves 38% of the bytes of pages, assignments, results and Raft packets. It works on the RPC frame, not the log entry: a leader then compresses for each follower, but no stored format changes,
and one mechanism covers all four. Zstandard was not tried. The table has 200,000 tiny inputs beside 15,000 writes a second, on 48 two-core storage nodes, in three alternating rounds.

| Variant | Job, s | Write p99, ms | Staged writes over 60 ms (0.6% without a job) |
| --- | --- | --- | --- |
| Batches of 256, uncompressed | 1.32, 1.68, 1.47 | 91, 74, 76 | 11.5, 4.5, 5.9% |
| **Batches of 128, compressed** | 1.23, 1.41, 1.56 | 72, 73, 72 | 4.0, 3.6, 3.2% |
| Batches of 64 | 1.61, 3.42, 2.02 | 90, 79, 88 | 7.1, 7.2, 10.0% |
| 128, filling to 60% with a floor of 12% instead of 75% and 20% | 1.48, 2.41, 5.07 | 62, 69, 71 | 0.9, 1.6, 3.1% |
| 128, without admission | 0.93, 1.22, 1.18 | 70, 86, 83 | 2.5, 6.9, 9.4% |

Compression and the batch size were not measured apart. That cluster's first job took 1.56 s, with a p99 of 81 ms. A job falls to the floor while some host compacts, so the floor became 25%, at which 200,000 results take 2.3 s on four cores.

A million inputs, with the metadata processes on three cores, had no failed write and no election. They took 7.4 and 7.7 s with a p99 of 86 and 90 ms in the two runs without compactions, and 14.7 and 13.2 s
with 120 and 484 ms in the two with them. See [compaction.md](compaction.md#pacing).

**A rig that failed.** Seven metadata processes on three cores each of one 32-core VM, with a real-time process that took half of two hosts' cores. The VM's own hypervisor withheld about half of its time, half of the runs timed out, and
the rest varied tenfold. Both controllers let writes fail under the thief in one run each. Processes that share cores are no rig for this signal either: each of them claims the same spare CPU.
