# The return of a site

## Problem

On 500 machines, `site add` after an absence of two minutes was still `joining` after 9.5 minutes ([N840](bugs/n840-site-verification-started-over.md), [N842](bugs/n842-repair-capped-and-invisible.md)).
Copies arrived at the fixed cap of 5,000 a second. One controller then went through the shards in turn, three times each, and had every page's copies read before it asked for the next page.
With 238 nodes a call carried about 17 copies, and the page waited for the slowest node. The position was in memory.

## What must be proved

| Fact | Who establishes it | What voids it |
| --- | --- | --- |
| Each record names its copies in the site, and their nodes hold them | The shard's leader, in key order, after [the fence](topology-fence.md) | Another return, or a restore of the shard |
| Each stored byte has been read | The storage node, in order of ID | Another return |
| The node has lost nothing since | Its reconciliation after each start, and its empty repair queue | Its restart |

The controller only collects these, in this order, and keeps nothing. The third is not saved, which is why the other two can be: a node that returns with an old or empty disk
may have a position that says "done", but it is not complete before it has compared its disk with the shards. The controller asks the nodes themselves, because a heartbeat can be that of the previous run.

A saved position must not pass damage that the node then forgets. The repair queue is in memory, and a small copy's corruption flag is saved only later, so the checkpoint lists the damaged copies, and a start reads them again.
It lies in `blobs/`, to share the fate of the bytes. Both checkpoints have a CRC, because a flipped bit could otherwise say "done".

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Option | Outcome |
| --- | --- | --- |
| What identifies a return | The placement epoch | No new field, but each drain would repeat hours of reading, and a drain is the remedy for a node that the site has lost |
| | A map version of its own | Chosen |
| Where a shard's position is | In the map | Every node would save it with each change, and a cursor holds a user's key, which storage nodes must not see |
| | In the shard | A new command and row for something whose loss only costs time |
| | In a file of each replica's host, sent without an acknowledgement | Chosen. A position is a fact about the records, so any copy of it is valid |
| Who checks that copies are present | Each node, through the copy index | A lookup of 16 µs for each row on the metadata hosts, and it could begin only when all shards had their copies |
| | The leader, with the records that it reads anyway | Chosen. Eight pages share one call to each node |
| Transfers | One message for each pair of nodes | A shard has about 2,400 pairs at 476 nodes, so batches of 16 need 40,000 records in flight. At the target a storage node gets 126 copies a second, and a leader's host 3,750 calls: neither is the limit |

A return that begins under format version 4 cannot count on the other nodes. The controller then runs the same step itself, with reads, and now keeps its position when a node fails.

## Pacing

- The cap of 5,000 had one good reason: a lost node's copies all come from its ten or so partners. It stays for each node that is emptied. Other moves are spread over all nodes, and their bandwidth, at 8 KiB or more for each, already grows with the nodes.
- Changes of copies went into the users' batches and took no credit. They now have their own, two in flight for each shard, in the maintenance class.
- An object that was written during the absence has two copies in the survivor. Removing one takes two verifying reads, a refresh of the map and a second log entry, and makes nothing safer. The first passes leave that out, and start at the scan's position, so a new leader does not read what is done.
- A node that takes writes verifies with one read in flight, for half of the time; an idle one with eight.

## Measured

`scripts/measure-site-return`, before and after the change in turn, with objects of 4 KiB. All 20 processes shared three cores of a loaded machine, which were saturated in both versions, so this shows the work for each copy and not the cap.

| Case | | Before | After |
| --- | --- | --- | --- |
| 60,000 kept and 40,000 missing, no writes | Copies a second | 1,680, 1,915, 1,571 | 3,450, 3,428, 3,669 |
| | Seconds until `active` | 44, 33, 41 | 31, 36, 26 |
| 10,000 kept and 30,000 missing, beside 300 writes a second | Copies a second | 1,416, 1,279, 1,547 | 2,852, 3,131, 3,160 |
| | Seconds until `active` | 38, 40, 35 | 30, 22, 19 |
| | The writes' p50 and p99 in ms | 171 / 577, 214 / 503, 175 / 498 | 138 / 517, 103 / 313, 41 / 147 |

The doubling is mostly the postponed removal of second copies, which still follows. The later runs beside writes also have a lower minimum share of credit than the earlier version.
The writes' p50 is 23 to 35 ms before the transfers. It rises so far because seven metadata nodes each take their minimum share of the same three cores.

In a profile, a change cost a host about 67 µs, including its part of the leaders' calls, hence `copyChangeCost`. A target took about 0.15 ms for a copy and its verification, and a source 0.05 ms.
Extrapolated to 16 shards on eight hosts of four cores, 30,000 copies a second take one core of each.

### On 500 machines

One run, without writes, with 3.0 million copies kept and 523,502 missing among 7.8 million records:

| Phase | Seconds after `site add` |
| --- | --- |
| The site's replicas receive their snapshots | 0 to 22 |
| All 238 nodes read their 19.4 GiB | 22 to 25 |
| The shards check the 7.2 million records before the missing ones | 22 to 39 |
| Transfers, at 12,100 a second | 32 to 84; half of the shards ended by 77, the last at 84 |
| `active` | 86 |

I had expected 50,000 a second, from 256 transfers in flight for each shard and 80 ms for each. But each shard stayed at 750 to 1,000 a second even after most others had finished, with the metadata hosts 25 to 35% busy.
So a copy took about 300 ms. The likely cause, which was not measured, is that a batch overdraws its gate and the next one waits, while the gate saves almost no credit during the transfers.
The window is now 48 transfers for each storage node, which is 1,428 for each shard there. With one shard, 20 storage nodes and a round trip of 100 ms, that alone raises 703, 671 and 703 copies a second to 2,197, 2,292 and 1,793.
The waiting scan also read its page every second, for a third as much credit as the transfers, and now does so every five.

A second run, at 1e6385e3 with the wider window, had 522,686 copies missing among 24 million records, most of them outputs of jobs.

| Phase | Seconds after `site add` |
| --- | --- |
| The site's replicas receive their snapshots | 0 to about 70 |
| The shards check the records before the missing ones | 70 to 100 and later, each at its own time |
| Transfers: 20,000 a second at best, from 114 to 121 s; 9,500 over the middle 80% | 100 to 160 |
| Of that, the last shards alone, at 3,000 to 6,000 a second | 130 to 160 |
| `active` | 162 |

So a shard now makes up to 6,000 copies a second instead of 1,000, but **the whole was no faster, and 30,000 a second is not shown.** The shards reached their missing copies at different times, and the hosts' CPU time was not sampled.
With so few missing copies the snapshots and the scan are two thirds of the time. [A run with 2.5 million](faults-on-many-machines.md#a-sites-return) reached 16,400 a second.

## What stands in the way

- Credit fills the busiest metadata host to half of its cores. At 67 µs for a change, that is about 60,000 a second on the Large layout, and less beside writes. The minimum share allows about 10,000.
- The default bandwidth allows 256 small copies a second for each storage node, so 30,000 need 118 nodes or a higher setting.
- The scan that follows the transfers reads 50,000 records a second in each shard: six minutes for 300 million. The nodes' reads of 1 PB take hours, whatever else is done.
- A node of the site that is down stops each shard's scan at its first copy, until it returns or its copies have been made again.
- A copy that no node can supply keeps the site joining, as before. The status now names its node.
