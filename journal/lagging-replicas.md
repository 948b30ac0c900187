# A replica that cannot keep up

## Problem

Three clusters of six 4-core servers and a 2-core witness took 15,000 PUTs a second for ten minutes, with 90% deleted after 30 s (commit 50f335b5). One witness kept up, and its cluster had a p99 of 292 ms.
The other two ran out of CPU. One of those clusters fell to 8,600 writes a second with a p99 of 7 to 10 s for 90 s. The other had about 100 elections a minute until five minutes after the writes had ended.

The first guess was a storm of snapshots, because the witnesses logged 25 and 16 of them and the servers sent 60 MB/s. The machines' counters refute it:

| | First cluster | Second cluster |
| --- | --- | --- |
| The witness receives, before | 2 to 3 MB/s | 2 to 3 MB/s |
| It starts to receive 100 to 160 MB/s | Minute 5.5 | Minute 7.2 |
| The writes' p99 rises to seconds and their rate falls | Not recorded | Minute 7 to 7.5 |
| The first snapshot is installed | Minute 8 | Minute 10 |

## Refused appends

A follower whose backlog is full dropped appends without an answer. The library takes that for a loss, and sends 1 MiB again after each heartbeat response: 160 MB/s for 16 shards.
Each time the follower accepted one, the leader sent its whole window of 16 MiB, and most of that was dropped too. Decrypting and decoding it took the CPU that the witness lacked.
Each leader encoded it in its Raft loop, which made the loop late and the host [slow](slow-hosts.md), and its successor inherited the traffic.

| Option | Verdict (reasoned, except the last) |
| --- | --- |
| A smaller `MaxInflightBytes` | It limits healthy followers too, and the probes remain |
| The follower withholds heartbeat responses | They carry the quorum check and the reads |
| The follower reports only that it is full | It ends the probes, but each accepted one still releases 16 MiB |
| Every follower always reports a window | A command above the window would delay the next one by a heartbeat |
| A follower that has lagged or refused reports its room, and the leader drops what exceeds it before encoding | Chosen. To Raft it is the same lost message as before |

`TestLeaderDoesNotRepeatAppendsThatAReplicaRefuses` writes 34 MB past a stalled witness, which then catches up slowly. In three runs each, with a stall of 3 s, the witness refused 337, 321 and 378 MB before, and 1.0, 1.8 and 1.5 MB after.
`raft_refused_entry_bytes` counts them.

The elections were timeouts: a leader's host kept running, and all its followers lost it at once. They ended in the second cluster in the minute in which the traffic did.
The probable cause is that heartbeats were lost or queued behind that traffic in the machine's network; no packet trace shows it. Each was followed by a transfer back, 2 s later.
A new leader has only 32 MiB of log for a follower instead of 128, so the changes of leader probably caused the first snapshots too.

## No key filter after a snapshot

A replica builds its key filter by a scan, which shares one turn with the host's other shards and idles for three times as long as each step took. On a saturated host a step's time includes its wait for a core.
Five minutes after the writes, nine of a witness's 16 shards were still filling theirs. The fills had 7% of its CPU time, and Pebble lookups 51%, two thirds of them for fences. On the servers that kept up, fences took 2 to 4%.

Filling without pauses while a replica lags was not enough. On a 1-core witness the fills then had 1% of the CPU time and fences 29%, probably because each step of a few milliseconds passed the turn on, and the next waited behind 16 appliers.
A lagging replica now keeps its turn until its filter is complete, which takes at most one core. That gain was not measured; the profiles bound it at half of the time to catch up.

## Most hosts slow

A slow host sheds its work, which lowers the median with which the others compare themselves and raises their load. With hold-downs of 2 and then 8 minutes, every server of both clusters was marked at some time,
and at the end four of six were, a whole site among them. The cluster's own detector has a rule against that, but `late_ticks` bypassed it. The marks alone did little harm: with at least two of one site's three marked, before the resends began, the p99 was 273 and 365 ms.

| Option | Verdict (reasoned) |
| --- | --- |
| A host does not declare itself slow if half of its site has | A stale hold-down of up to 30 minutes would block a host that is really slow |
| All of the site return at once | It also loads the one that is really slow |
| They return in the order of their late ticks, until at most half are slow, and cannot declare again for 2 minutes | Chosen; `internal/consensus/slow_site.go` |

The cost: of two hosts in three that both lose their CPU, only one is relieved, and they may alternate every 2 minutes. Unit tests cover the rule; its effect on latency was not measured.

## The same load again

At commit 14c21843, which has the append window but not the rule for a site or the kept turn. One run each, on machines of different speeds.

| Witness | Version | It receives, MB/s | Writes |
| --- | --- | --- | --- |
| 2 cores, 26 to 30% idle; two clusters | With the window | | 14,998 and 14,943 a second, p99 439 and 1,133 ms |
| 1 core, lagging from minute 3 | Without | 39 on average, 55 to 90 around minute 9 | 7,300 to 9,700 a second from 510 s on |
| 1 core, lagging from minute 3 | With | 4 | 7,300 to 10,500 a second from 450 s on. The witness was idle 2 minutes after the writes; without the window it was still saturated after 3.5 |

So the resends are gone, and the collapse is not. The second guess was again the snapshots, and the timelines refute that too. One cluster installed five of them in half a minute while it wrote 14,500 a second with a p99 of 533 ms.
In the other the witness's traffic rose 24 s after the collapse had begun. Sending them took at most 4% of a server's CPU time.

Both collapses began in the 4 s in which the hypervisor's share of a leading server rose to 40 to 48%. Two of the other site's three servers were then avoided as slow, so the third received 62 MB/s of copies instead of 27.
From there all gateways refused requests, as in [the earlier collapses](sustained-writes.md#two-collapses-on-six-servers-unsolved).

## What remains

- A lagging witness acknowledges nothing in time, like a dead one. With a slow server in each site, the shards that have both need one of them for a majority. A cluster whose witness kept up lost 30 to 39% of two servers of one site, and only dipped. No run separates the witness's part from the hypervisor's.
- The log that replicas retain for a lagging one was 360 MB of one server's heap. The garbage collector took 5 to 10% of those servers' CPU time, and 3% in a cluster whose witness kept up.
- A witness applies every entry of every shard, so it needs one to two of those machines' cores at this rate. One that has less stays behind while the load lasts, and takes snapshots, which are not paced.
