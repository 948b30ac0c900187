# Leaders, standbys and failover

## Leaders

With four metadata hosts in a site, replicas are assigned with a period of two groups, and leaders rotated with a period of four. So four of eight hosts led, and the others
only held leases. A hash of the group ID would leave some hosts with twice their share of 16 shards. The map now assigns each leader to the replica that has the fewest,
which a test shows to be even for 2 to 8 hosts a site. Lease holders follow by their position in the other site. The gain was not measured by itself.

## What three replicas need not do

Routers send requests to the two lease holders. A commit needs both of them and one more, which is the leader's neighbour in its site. Yet four replicas took each entry at once, and all five applied it at once.

`BenchmarkPropose` with 8 groups: five hosts on four reserved cores and a shared disk, 20 ms between sites, a state machine of one row. Counts for each command over all hosts, as ranges of three alternating runs.

| | Rate | Apply batches | Socket writes | Log syncs | CPU µs |
| --- | --- | --- | --- | --- | --- |
| Before | 500 | 3.5 to 3.9 | 7.4 to 8.3 | 2.3 to 3.9 | 2,190 to 2,440 |
| Replicas that nobody waits for apply once in a tick | 500 | 2.8 to 2.9 | 7.4 to 8.1 | 3.5 to 3.8 | 2,250 to 2,460 |
| Also, the other site's second follower gets appends once in a tick | 500 | 2.8 to 2.9 | 6.3 to 7.3 | 3.2 to 3.4 | 2,030 to 2,270 |
| Before | 4,000 | 1.7 to 2.1 | 1.4 to 1.6 | 0.9 to 1.3 | 500 to 570 |
| First change | 4,000 | 1.1 to 1.2 | 1.4 to 1.6 | 0.9 to 1.3 | 520 to 550 |
| Both | 4,000 | 1.0 to 1.3 | 1.2 to 1.5 | 0.8 to 1.3 | 490 to 540 |

The counts fall. The CPU time is within the noise here, where an apply is nearly free; on the real machines it follows packets and wake-ups. The cost: if the leader's neighbour stalls, a commit waits
up to 50 ms longer for the standby, until the next heartbeats show the lag and end the deferral.

## Failover

A new leader commits nothing until the old one's promises end, 0.9 s after its last heartbeat. Election timeouts of 0.6 to 1.2 s were thus both too short to be useful under overload and sometimes too long.
Followers now tolerate 0.75 s, and campaign in order of rank from 0.85 s on. `BenchmarkFailover`, 16 groups of a lost leader, three alternating runs:

| | Median stall, ms | Worst, ms |
| --- | --- | --- |
| Before | 954, 894, 802 | 1,031, 918, 1,110 |
| After | 924, 975, 930 | 1,206, 1,039, 953 |

So the stall is no shorter, and the gain is only the longer tolerance. The library's random timeout still runs, and can split a vote.

The first ranking put the other site's standby first. It lacked the last entries, lost to the lease holder, and took over in a second change 2 s later. The holder now comes first.
On a local cluster of 16 shards on four cores at 1,000 PUT/s, a killed or paused metadata node stalled writes for 1.07 to 1.15 s, with no failed request (three runs).

At 15,000 PUT/s of 4 KiB, on a local cluster of 16 shards on an otherwise idle 32-core machine, with one metadata node killed or paused. Three alternating runs; the second row includes all other changes up to its commit.

| Longest stall, ms | Killed | Paused | Elections in a run |
| --- | --- | --- | --- |
| Version 1 | 1,302 (2,168 requests not sent), 966, 994 | 1,145, 1,010, 1,055 | 4 to 6 |
| Commit fcb6293 | 984, 968, 1,000 | 988, 983, 1,019 | 3 to 4 |

That is the lease. The longer stalls of six saturated servers did not appear here, and were not measured again. With the whole cluster on four cores and 8,192 requests in flight, neither version held an election (one run each).

## Switches

`--no-commit-notices` and `--no-read-leases` were removed in commit 985db50, and its parent has both. `test/model/combined.pml` checks leases, notices and one restart together (4.7 million states), with time left to `leases.pml`.
