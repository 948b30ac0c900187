# N371: a restart of all storage nodes overloaded the cluster

After 476 storage nodes restarted together, the write p99 was 6 s for half a minute.

## Causes

| Cause | Fix | Test |
| --- | --- | --- |
| The first page of a scan ran as a user's request, and each of the 7,616 scans fitted in one | Maintenance takes credit from its first page | `TestFirstPageOfMaintenanceTakesCredit` |
| A row of `scanCopies` costs 16 µs and was charged 1.25 | A page is admitted with an estimate, and then charged for its rows. So is each repetition of it behind a pending write | `TestReconciliationsShareABoundedPartOfABusyHost` |
| Every waiter starts after 2 s, so credit alone would only have delayed the burst | An overdue page of a reconciliation is refused. Its node repeats it for as long as the shard answers | `TestReconciliationOutlastsRefusals` |
| A small store was scrubbed at up to 512 MiB/s from its second second, which took two thirds of the storage nodes' CPU | That scrub runs for 5% of the time, so it slows down with the disk or the core | `TestPromptScrubLeavesTheDiskToUsers` |

**A wrong guess** was that credit would suffice. With it the metadata core had idle time, and the p99 was still 2.2 and 6.7 s in two runs. A profile of the storage nodes then showed the scrub.

## Options (reasoned)

| Option | Result |
| --- | --- |
| Reserve a whole page's cost | Rejected: 3,277 exceeds the bound in flight, so one empty scan would stop a job's commits |
| Charge by elapsed time | Rejected: it counts waits for a core, and is zero in the simulation |
| Reconciliations in the class of maintenance | Rejected: repairs would queue behind hundreds of them, and they would take the whole minimum share of 25% from a busy host |
| A class after maintenance | Rejected: a job that uses its credit would leave one page in 2 s for each shard |
| A gate of their own, with a minimum of 5% | Chosen |

## The background scans

| Scan | Credit |
| --- | --- |
| Reconciliation | Its own gate, 16 µs a row |
| Evacuation, rebalancing, the counts of a drain, the samples of `ok-to-stop`, a repair's lookups | Maintenance, 16 µs a row |
| Orphan sweep (`ClassifyCopies`), which took none | Maintenance, 16 µs a copy. That is the cost of the similar lookup above, and was not measured |
| Garbage, audit, `fsck`, writers, pins, uploads, reservations | Maintenance, 1.25 µs a row. The first page ranks as small work, and is charged afterwards |
| Lifecycle rules | Paid with each step of their cursor |
| All jobs, for cleanup; sums of publications | From the second page. They took none |
| Buckets' counters; active jobs | The counters from the second page, the jobs none: users wait for them |

A gate then still filled an idle host to 75%, with pages of up to 65 ms in each of its replicas, and users' requests queued behind them.
So a replica runs one page of 256 rows at a time, and all of them get at most 10% of the host (`TestReconciliationsDoNotFillAnIdleHost`).

**Cost.** Eight 4-core hosts serve at most 200,000 rows a second, so the restart of a full cluster is reconciled in 50 minutes (calculated). On a host above 75%, a replica serves reconciliations about 1,100 rows a second (4 cores, 11 replicas, calculated), which also delays the refill of an empty disk.
The scrub after a start takes up to twenty times as long.

## Measurements

20 storage nodes with 80,000 objects, 4 shards and 100 writes a second. All metadata processes share one core, and all others a second one. The machine was loaded by other work.

| Build | p99 in the 8 s after the restart, ms |
| --- | --- |
| Before | 997, 1,887; 3,903 in 6 s |
| Credit alone | 6,676, 250; 2,183 in 6 s |
| With the scrub's share | 546, 577, 301, 782; 1,221 in 6 s |
| And one page at a time for each replica, instead of six | 543 in 6 s |

With small pages and the ceiling, one run on a quiet machine gave 25 ms before the restart and 161 ms in the 6 s after it, in which 20 starting processes share the gateways' core. One at a load average of 160 to 220 gave 1,981 and 8,864 ms.

In the table's runs, the p99 before the restart varied from 61 to 2,392 ms, so these runs do not show a factor of 1.5. Processes that share a core each claim the same spare CPU, and the rig overstates their credit.
Three later runs on an otherwise idle guest, whose host withheld 85 and 171 CPU seconds in the last two, gave 136 and 1,673, 106 and 696, and 31 and 378 ms.
[On 476 nodes](../large-layout.md#the-second-run) the p99 was 1.6 s for 4 s. So the issue is narrowed, and stays listed.

## The first seconds of a start

The rig still gave 526, 1,556 and 1,673 ms, after 57 to 71 before the restart. `perf` showed the storage nodes' core saturated for 5 s, and no single cause: TLS handshakes took 20% of their CPU time, the scrub 17%,
the reconciliation 13% and the open segment's parity 3%. Each node dialed its nine partners at once, while six metadata nodes dialed it.

| Step, added to those above | p99 in the 6 s after the restart, ms; one cluster, restarted repeatedly |
| --- | --- |
| Before | 425, 1,545, 319 |
| The scrub follows the reconciliation, for at most 30 s, and a node dials two partners in 2 s | 716, 230, 118 |
| The scrub sleeps once for 32 small copies | 567. It then reached its 5%, which on 20 nodes was a third of the core |
| Nodes that share a core divide that share | 468 |
| Metadata nodes also spread their dials over five intervals | 171, 343, 160 |

The steps are within each other's noise. On new clusters at 9c517088, while the host took 3% of the cores, the p99 was 113, 282, 313 and 394 ms, after 82, 38, 38 and 31. The last exceeds the rig's limit of three times
the earlier p99 and 300 ms, by 1 ms. While the host took 30% or more, it was 550 to 1,453 ms, after 249 to 416.

**Left.** In the first second the gateways dial every node, and writes wait for that. The rig's metadata core is then saturated too, a quarter of it by reconciliations. A delay of those was not tried. The change has not run on 476 nodes.

`TestKnownBugGatewayLacksConnectionsAfterARestartOfAllNodes` shows the part of this that needs no clock: a gateway dials 64 nodes of a site in 2 s, so writes open most of the connections.
