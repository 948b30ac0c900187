# A whole cluster under a simulated clock

## Problem

The soak runs real processes, so its timing checks hold only on an idle machine, its power loss covers only the Raft log
and the segments, and each fault costs its wall time. The packages' seeded simulations are fast, but each covers one state
machine. Nothing covered the new commit path, the marks and the fences together.

## Options

| Option | Result |
| --- | --- |
| A second workload and checker, written for the simulation | Rejected before it was built: two checkers drift apart. |
| The soak's own clients, faults and checks, with the cluster behind an interface | Chosen. It took an in-memory network (140 lines), Pebble's crashable file system and three seams: the boot clock, the file system and the tasks' programs. |
| Real sandboxes inside the bubble | Not possible: a goroutine that waits for a runner's socket is not durably blocked, so the clock never advances. |

A fault that empties or rolls back a data directory works unchanged, because the directory holds the number of the node's disk image.

## What it costs

The first version ran about 15 faults a minute on an idle core, against an aim of thousands of schedules. Its profile had no single cause: copies and allocation in
`MemFS`, which copies a whole file at each sync, 16%; `net.Pipe` with two relay goroutines for each direction 13%; TLS 14%; MD5 4%; and 2,000 operations and 8 jobs for each fault.

| Step | Effect |
| --- | --- |
| A connection is a queue and its reader's timer | A message costs one wake-up instead of five, and a connection no goroutine |
| Files are pages that a sync and a crash image share | Neither copies bytes. It also allowed syncs that take time, and flipped bits |
| No TLS between simulated nodes | About 1.5 ms for each handshake, of which a restart of all nodes needs some hundreds. The network can then see decoded requests |
| With those three, no traffic | 12 ms of CPU for a simulated second of 19 nodes, and 0.11 s to restart them all |
| Clients at full rate only from up to 150 ms before a fault's start or end until 50 ms after it; few large objects | 320 operations and 4 jobs for each fault |
| 15 nodes and 2 shards, unless a fault needs a spare; one seed in eight keeps 19 and 3 | Not measured alone |
| Checkpoints every 64 to 512 KiB of log | A restart had replayed the whole run: 400,000 rows in a seed, and 160,000 afterwards, with other faults and shorter directories. Until then no simulated host had ever truncated its log |
| `GOGC=500` | `GOGC=400` took 4.8 s where 100 took 6.5 s, and 1,500 gained a further 9% |

The steps were not timed one by one on a quiet machine. Together, for one seed with the same twelve faults on an otherwise idle AMD EPYC sandbox, alternately:

| Version | CPU seconds of three runs | Operations | Jobs |
| --- | --- | --- | --- |
| c83ecbe | 84.9, 87.2, 73.5 | 23,100 | 140 |
| With all steps | 6.8, 10.3, 7.1 | 3,800 | 44 |

That is 12 times the faults for each core, but only twice the operations: most of the gain is traffic that no longer runs between the faults. So the mutants decide whether
anything was lost; see below. A seed is 12 faults and the final passes, so thousands of whole schedules a minute would still take hundreds of cores. Thousands of faults take about 24.

What remains is flat: the Raft loop 11%, apply 10%, the gateways' HTTP 7%, queries 7%, and 200,000 messages in a seed, of which a third are Raft packets and a quarter heartbeats and marks.
The clients are closed loops. With no delay on their links they would spend all CPU at one simulated instant, so each chunk takes 0 to 30 ms.

Not taken: a `-overlay` of the runtime that seeds its scheduler and lets the clock pass a `sync.Mutex`. It would make seeds repeatable, but `go test` cannot use it, and it ties the test to one Go version.

## Faults at events

A random time rarely falls inside a commit. `rpc.SimulatedConn` shows the network each decoded request, so a fault can hold one, and interrupt its sender or receiver around it.
That alone was not enough. Three mutants needed a sequence:

| Mutant | With an interruption at a batch, or a plain late batch | Why | Sequence | Then |
| --- | --- | --- | --- | --- |
| `no-result-bitmap` | Survived 40 seeds | A resend under the same ticket is absorbed before the bitmap, and a successor scans first. Only an outage longer than the call's timeout reaches it | `unconfirmed-batch` | First seed |
| `no-epoch-check` | Seed 33 | The successor adopts the same attempt from its node, so the late result equals its own. A difference shows only in named files | `late-file-batch`, which also restarts the storage nodes | First seed |
| `no-predecessor-fence` | Survived 40 seeds | The fault waited for the fence that the mutant omits | It waits for the successor's first batch | First seed |

The lighter workload did weaken two older mutants. `no-snapshot-barrier` survived 40 seeds, because few submissions met a burst of writes; with `late-hold` it fails in the first.
`no-restart-fence` failed in seed 1, later in seed 20, and then not within the time that we gave it. One such seed was still in its first fault after ten minutes, sending Raft packets of 1.7 MB; we did not
trace why the mutant does that. It now runs on real processes, where the first run detects it. The other 29 mutants of the history fail in simulation, each within 6 seeds of 8 faults.

Of 17 further mutants that only a package's tests can detect, five survived that package's tests at first: the epoch of a publication, the fences of a refusal and of a conditional write, a mark of one site,
and the check before a deletion. Each now has a test.

## What went wrong

- The first long run stopped at 51 simulated seconds. The scheduler held a `sync.Mutex` across a call to a shard, and a second goroutine waited for it.
  That wait is not durable, so the clock stood still and the call never returned. Such locks are now `wait.Mutex`.
- Pebble keeps objects with channels in `sync.Pool`s, and a channel belongs to one bubble. The test empties the pools between runs.
- A simulated map output was meant to lie on both sides of the inline limit, but its six lines never had fewer than 500 bytes. Half of the attempts now print two.
- Syncs that take time stopped the clock at three more mutexes. Two became `wait.Mutex`. The third is Pebble's, so its files sync at once. The default test has no such delay.
- The client measured time from its package's initialization, which lies in a bubble's future. Once a new field used zero for "never", a third of the seeds failed their health checks.

## What it found

- A dead storage node could stay live at some control replicas for ever, so that its copies were not repaired. See `map-and-liveness.md`. One seed in about 300 showed it, and that seed did so in 4 of 4 runs.
- A PUT failed with EOF on a healthy gateway. Go's client parks a connection that it has dialed and no longer needs, and the gateway closed it after 30 s without a first request, before the client's
  idle timeout of 50 s. That cause is inferred from the two timeouts. Only a client without retries notices. The gateway now waits 60 s.
  The default test then dropped `timing` for a while; `promise-check.md` says why it is back.
- In its first 12-fault runs, one seed in six never finished a `site add`. A replica had logged that metadata was lost, so we took it for a false
  alarm of the marks. That line was spurious and stopped nothing. The real cause was that the restoration waited for copies of inline outputs, which have none.
  Both are fixed.

## Reuse had dropped out of the simulation

Once `--reuse` required a checksum of a result's programs, simulated tasks, which have none, were never reused. The checks of reuse then could not fail.
The undetected mutant `no-reuse-fingerprint` showed that. Simulated tasks now have a constant checksum.

`coverage` now requires a reused result. One of six seeds had none, because its writers changed their directory between any two jobs, so jobs keep their directory until one has reused a result.
Without the constant checksum, the first seed then fails.
