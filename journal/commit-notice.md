# Confirming a write through the other site in one round trip

## Problem

A proposal took one round trip in the leader's site and two in the other (22 and 43 ms, `raft-log.md`):
to the leader, back with the entry, to the leader with the acknowledgement, and back with the commit index.

## Options (reasoned; only the last was built)

- **Followers acknowledge to each other.** It survives the loss of the leader's neighbour, but costs two more
  packets for each batch, and packets are the bottleneck on small machines.
- **The leader forwards each acknowledgement,** and the follower counts. The follower would then need the
  membership, the data sites and the lease holders as the leader sees them.
- **The leader does the counting.** It computes the index that would be committed, in both sites and at every
  lease holder, if this follower had acknowledged everything, and sends that one number. The notice takes the place of
  the commit-only append. The lease holder passes its commit to its neighbour only when that one proposed.

The price: while the leader's neighbour is down, or a membership change is unapplied, the other site needs two round trips.

## What it breaks

- **ReadIndex.** A client can now see an entry beyond the leader's commit index. The answer is raised to the last notice
  sent before the request arrived. Taking the notice at the time of the answer would be simpler, and would add up to a round trip under load.
- **The restart rule.** The leader's neighbour acknowledges, loses its disk, and probes three peers that lack the entry.
  One of them then commits on a notice that counts the lost acknowledgement. So a follower that learns of any restart
  changes its epoch for the leader, and drops notices that do not echo it.

`test/model/notice.pml` has five voters, one entry, a rival election and one restart with an empty disk: 961,572 states. It
finds both holes when their guards are removed, and six others. It is also the first model of the restart rule; the
gap of two overlapping restarts (`restart-rule.md`) is outside it.

## Fewer packets

Commit-only appends, their acknowledgements and the witness's appends now wait for the next packet to that host or the next
tick, unless a request waits for them. Consecutive appends merge. The witness is not delayed while a data-site voter is unwell. An
idle follower's heartbeat response leaves with its host's own heartbeats.

## Measurements

The shared 32-core machine had a load average of 200 to 480, so times are inflated and CPU figures are rough. One run each.
`mobula bench write --rate 100 --size 4096`, local cluster, 20 ms between sites, four shards:

| Notices | Leases | PUT p50, east | West | p99 |
| --- | --- | --- | --- | --- |
| off | off | 37.5 ms | 56.5 ms | 80 ms |
| on | off | 36.8 | 38.8 | 65 |
| off | on | 27.9 | 48.4 | 57 |
| on | on | 28.8 | 29.2 | 50 |

With a temporary counter in `sendPacket`, before and after both steps:

| | Before | After |
| --- | --- | --- |
| Packets a command (`BenchmarkPropose`, 16 groups, 1,000/s) | 2.07 | 1.25 |
| CPU µs a command, same run | 434 | 438 |
| Packets a second of an idle host (`BenchmarkIdle`) | 63 | 39 |
| Idle CPU, % of a core, four pairs of runs | 2.5 to 4.2 | 2.4 to 4.6 |

The guess that fewer packets would lower the idle CPU was not confirmed. At 15,000/s the CPU for a command (54 to 228 µs) followed
the batch size that the machine's load caused, not the version. Both need a quiet machine.

## By itself at 20 ms

An idle machine, 1,000 PUT/s, three runs; the method is in `docs/performance.md`. The PUT p50 in west falls from 65.8 to 45.1 ms,
and the p99 of both sites from 68 to 47 ms. GETs do not change. The nodes' CPU for 4,000 PUTs and reading them back
falls from 27.8 s (27.7 to 28.0) to 26.4 s (26.2 to 27.3), so no cost showed.
