# Faults on 500 machines

## Questions

The fixes for overload, recovery and node certificates had run on one machine only. These depend on the number of nodes:

1. How long after a power loss everywhere, at 15,000 writes a second, does every shard serve? The [one earlier run](bugs/n841-restart-waited-for-compactions.md) killed processes, kept unsynced writes and had a faulty probe. Is every confirmed write there afterwards?
2. What do a job and the writes suffer when a metadata host, the scheduler and ten storage nodes die?
3. At what rate does a site catch up that lacks millions of copies? [Half a million](site-return.md#on-500-machines) were too few to show it.
4. Did those fixes slow `filter` or `files`?

The layout is [that of the earlier runs](large-layout.md), with f3fb4f4c and a certificate for each storage node. The machines were held for 21 minutes, of which the start took six. Version 4 did not run beside it, so its figures are from other machines.

## Without a fault

| Beside 15,000 writes a second | Seconds | Writes: p50; p99, ms |
| --- | --- | --- |
| No job | | 44; 88 |
| `filter`, four jobs | 0.83, 0.72, 0.57, 0.64 | 47; 97 |
| `files`; the same bytes on stdout | 2.08; 1.02 | 49; 158 and 49; 121 |

Every answer was verified. These lie within [the earlier range](where-the-time-goes.md#at-1e6385e3-after-the-coordination-was-changed), so the fixes cost nothing that shows here.

## A power loss

Four clients ran `bench write --no-retries --interval 1s`. All 496 servers lost their power and their unsynced writes, and started at one instant 28 s later, with an empty page cache. The store had about three million records.

| Seconds after the start | Writes that were scheduled then |
| --- | --- |
| 0 to 2.4 | Waited in the gateways, and succeeded after up to 5 s. The clients' backlog left 1,900 unsent |
| 2.4 to 4.4 | 9,000 succeeded, 16,600 got 503 `SlowDown`, and 4,400 were unsent |
| 4.4 to 5.4 | 974 of 15,000 got `SlowDown`; a p50 of 53 ms |
| From 5.4 | None failed. The p99 was 150 ms, and 103 three seconds later |

So **every shard served within 5.4 s,** against a target of 8 and version 4's 29 to 35. It is one run, on a far smaller store than the user has.
The clients then read every key back. Each held its last confirmed write, or a later one whose outcome was unknown.

## Kills during a job

A metadata host, the job's scheduler and ten storage nodes were killed 0.2 s after the submission of `filter`.

| The storage nodes | Job, s | Write p99; longest, ms |
| --- | --- | --- |
| Five in each site, started again after 12 s | 15.7 | 354; 1,049 |
| Ten in one site | 2.55 | Not known: my timeout ended the verification |
| Ten others there | 2.14 | 926; 1,738 |

Version 4 took 3.5 s, with a longest write of 1.3 s. The job is at its target of 2.5 s, and the longest write misses its 1 s.

**The first row is a mistake in the method.** I chose every 48th node. The other scheduler had run nearly all tasks within 2.1 s, and assigned the last ones at the instant at which the killed nodes returned.
Nodes of both sites were among them, so those inputs very probably had no live copy. The job waited for them and gave every result.

## A site's return

`scripts/measure-site-return`, without writes: 2.33 million copies were kept, and 2.5 million missing, among 6.4 million records.

| Seconds after `site add` | |
| --- | --- |
| 0 to 19 | The replicas receive their snapshots, and all 238 nodes verify their 23 GiB |
| 22 to 82 | 20,400 copies a second; 26,000 at best |
| 82 to 171 | 12,600 a second. The first shard is complete at 136 |
| 171 to 240 | Five or six shards remain, at 1,900 a second together |
| 258 | One shard lacks 12,000 copies. I ended the run |

Over the middle 80% that is **16,400 a second, against a target of 30,000** and version 4's 4,800. Nothing started over.

At the end the median machine was 11% busy, and the busiest metadata host 72%, of which the hypervisor's share is unknown. The last shard had a replica on that host.
[Credit](site-return.md#what-stands-in-the-way) is meant to fill the busiest host only to half, so it was at its minimum there.
The likely cause of the tail is that complete shards at once go on to remove the survivor's second copies, in the same class of credit: the survivor had 137,000 copies of garbage by then. That was not measured.
Postponing those removals until every shard is complete is the next thing to try. It needs each leader to learn the progress of the others, and was not built.
