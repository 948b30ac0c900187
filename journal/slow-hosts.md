# A metadata host that is slow, but not failing

## Problem

On shared machines the hypervisor took 20 to 46% of some metadata hosts' busy time, and the write p99 without any job was 73 to 243 ms
([medium-layout.md](medium-layout.md)). Such a host stops for tens of milliseconds at a time. It never lags by the second after which a replica
[sheds work](sustained-writes.md), so it kept its leaderships and leases.

Reading the commit path shows what waits for one host. Of eight hosts and 16 shards, each leads two shards, holds the lease of two, and is the leader's neighbour in two.

| Its part in a shard | What waits for it |
| --- | --- |
| Leader | Every write |
| Lease holder | Every write, since nothing commits without a holder |
| The leader's neighbour | Writes from the other site, until the standbys replace it a round trip later |
| Standby | Nothing |

So one host is on the path of about a third of all writes, and sets the p99 if it is stopped for 3% of the time.

## Options

| Option | Verdict |
| --- | --- |
| Hedge the proposal to another replica sooner | Not built. It reaches the same leader and waits for the same holder. |
| Judge a peer by its acknowledgement times | Not built. They mix the link, the disk and the pacing of standbys, and nobody judges the leader. |
| Read `steal` from `/proc/stat` | Not built. It misses a slow disk, a cgroup's throttling and a busy neighbour process. |
| Lower the lag threshold | Not built. A lagging replica refuses requests, and in a general overload all of them would. |
| **Count the Raft loop's late ticks, and compare with the peers** | Below |

The 50 ms tick is a sample of the loop's delay at a random instant, and costs nothing. A tick counts as late after 10 ms, or if the log's sync is that old.
The mean delay was rejected, because stalls of 30 ms in 5% of the time move it by less than a timer's error. The comparison with the median of the peers keeps a general
overload from moving anything. The verdict only reorders two existing preferences, so it needs no model: a shard is led from the site without a slow replica, and
the lease goes to the slow replica's neighbour.

## Measured

A local cluster with 16 shards on eight cores, data on tmpfs, 2,500 PUT/s of 4 KB. One metadata process received SIGSTOP and SIGCONT, for stops of 15 ms after
runs of 40 ms (exponential, with these means). One run of each; the p99 is that of 2 s intervals.

| | Before | After |
| --- | --- | --- |
| p99 in the first 6 s, ms | 89 to 93 | 68 to 84 |
| p99 later, ms | 60 to 99 | 46 to 53 |

Detection took about 4 s. The cost is that the other hosts lead more shards. The thresholds were chosen by reasoning; `raft_late_ticks` in the counters shows how
often real machines reach them.

## On six servers with all roles

Two of the six declared themselves slow within 3 s of a load's start, with 10 and 12 late ticks. That showed two faults:

- Such a server's own gateway and store stay on the path of a third of its site's writes, so moving its leaders cannot lower the p99, and it loads the others. A node
  with the gateway role now needs 32 late ticks in 128.
- One slow host handed three shards to the other, because the healthy candidates were briefly behind. A leader that can still lead now never hands over to a slow host.

## During a large job

In a job of a million inputs on noisy machines, four shards changed their leader and changed back 30 s later, which was the hold-down. The log was not kept, but it was
probably this rule. Such a burst ends before a handover pays, and a job must cause no election. So a host now has to be an outlier for 20 s, unless half of its ticks are late, and the
hold-down starts at 2 minutes. The measurement above predates that: its gain now comes 20 s later.

## Nodes of every role

The rule above covers only busy metadata hosts. A gateway that ran a tenth of the time gave a write p99 of 5.5 s, and a leader that paused for 3 s of every 8 took its shards back each time.
So each node now reports the median delay of its heartbeats, from their due time to the first response, and of its syncs. The trackers compare it with the nodes of its site and roles, and count its outages.

| Option | Result |
| --- | --- |
| Each caller times its own requests | Not built. A client would need many slow requests to learn, and the status could not name the node |
| Exact latencies in heartbeats | Not built. Every heartbeat would change the liveness table, so they are rounded to powers of two |
| Avoid every outlier | Not built. Two overloaded gateways would pass their load back and forth, so a group with mostly slow nodes has none |

A first script, one run each on a machine with a load average of 160, at 100 writes a second: the p99 was 46 ms before and 38 ms from 10 s after a gateway was slowed, and 37 and 38 ms with a pausing leader.
Both were named in the status. The jobs of those runs took 2 to 12 s against 3 to 5 s before, which that machine's noise leaves undecided.

## Under the main job

`scripts/measure-operations` on a 32-core machine: 200,000 inputs beside 1,500 writes a second, from about 10 s after the fault began, with every answer verified. One run each, on two machines.
On the first, the host took much of the CPU time during the runs without a fault, so the baseline is the second's. No write failed.

| Fault | Job, s | Write p99, ms | `slow_cause` | Machine |
| --- | --- | --- | --- | --- |
| None, two runs | 2.26, 1.84 | 66, 48 | | 2 |
| A tenth of the time: gateway | 2.19 | 62 | `delayed` | 2 |
| Metadata node | 1.99 | 51 | `delayed` | 1 |
| Storage node | 2.15 | 46 | `delayed` | 1 |
| Scheduler | 2.38 | 60 | `delayed` | 1 |
| Paused for 2 s in 4: metadata node | 2.41 | 75 | `flapping` | 1 |
| Storage node | 2.36 | 66 | `flapping` | 1 |
| Paused for 0.7 s in 2: gateway | 2.33 | 62 | `flapping` | 1 |
| File system frozen for 100 ms after each 10: metadata node | 1.90 | 50 | `late_ticks` | 2 |
| Storage node | 1.93 | **182** | **None** | 2 |

A flapping scheduler, and a job that was already running when its node became slow, have not been timed. Two changes preceded these runs, and neither was timed by itself:

- **Short pauses.** A pause below the liveness timeout delays one heartbeat in six, which moves no median. A node now counts the heartbeats that were answered 0.4 to 1.2 s late, and four more than its peers' make it flap.
- **Writes.** Only syncs were timed, and on a frozen file system it is the write that waits. A sample now includes the longest write before its sync.

## A disk that stalls in bursts

The second change was not enough (N690): several fast syncs fit between two stalls, and the median counts syncs, not time.

| Option | Result |
| --- | --- |
| Report the stalls once they fill half of a second (the commit "Find a disk slow if stalls fill most of its time") | Removed: its threshold can separate two equally overloaded nodes |
| A median weighted by time | Not built. It jumps at the same threshold |
| Weight every sync by its duration | Not built. The long sync of a large file would count although small syncs pass it |
| **The stall in progress, averaged over each second** | Chosen. A stall is a time in which syncs wait and none ends. The figure grows smoothly with the stalled share, so the comparison with the peers needs no new threshold |

A node reports the lower of its last two seconds, so a single stall never counts. Three alternating runs of `measure-operations MOBULA none east-storage-1:disk` on 32 cores, with every answer verified:

| | Before | After |
| --- | --- | --- |
| Write p99 without a fault, ms | 108, 60, 54 | 101, 64, 49 |
| With the stalls, ms | 294, 252, 192 | 55, 47, 44 |
| Job with the stalls, s | 3.16, 2.52, 2.43 | 2.15, 2.04, 1.87 |
| Named after the job | In the first run | In all, as `recent` |

Once the node is avoided it has few syncs, so its cause can disappear while the disk still stalls. It then gets load again at the end of its hold-down, until it is found anew and held for twice as long.
Those returns were not timed, and false positives were not counted beyond these runs.

## A hold-down that kept the status degraded

A soak on four busy cores failed because a metadata node had 64 late ticks once, and the status stayed `degraded` for the 2 minutes of its hold-down. Every other cause turns into `recent` when it ends.
The heartbeat now says whether the late ticks have ended. Only the status reads that: passing the cause through the trackers' own hold-down would have been less code, but a server with all roles would then have shed its clients.
On real processes the node was then `recent` and the cluster `healthy` during the hold-down, and the soak passed with the same seed.
