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

We aimed for thousands of fault schedules a minute and missed that by far. One core runs about 15 faults a minute, each with about
2,000 checked operations and 8 jobs; `job-burst` injects 12 interruptions in one. A simulated second costs half a second of CPU.
The time goes to the workload, not to waiting: copying in the in-memory file system's sync 12%, TLS 14%, apply 7%, MD5 of the large objects 5%.
A failover of five idle consensus hosts is cheap, but a history without traffic checks nothing. Runs are independent, so they scale with the cores.

The clients are closed loops. With no delay on their links they would spend all CPU at one simulated instant, so each chunk takes 0 to 30 ms.

## What went wrong

- The first long run stopped at 51 simulated seconds. The scheduler held a `sync.Mutex` across a call to a shard, and a second goroutine waited for it.
  That wait is not durable, so the clock stood still and the call never returned. Such locks are now `wait.Mutex`.
- Pebble keeps objects with channels in `sync.Pool`s, and a channel belongs to one bubble. The test empties the pools between runs.

## What it found

- In its first 12-fault runs, one seed in six never finished a `site add`. A replica had logged that metadata was lost, so we took it for a false
  alarm of the marks. That line was spurious and stopped nothing. The real cause was that the restoration waited for copies of inline outputs, which have none.
  Both are fixed.
