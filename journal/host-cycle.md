# One cycle for a busy metadata host

## Problem

After the steps in [metadata-write-cost.md](metadata-write-cost.md), a write cost the metadata machines 1.0 ms against an aim of 0.6, and
the hosts were half busy without any job. The layout is the same: eight gateways, eight hosts, two witnesses, 16 shards and 15,000 writes a second.

## Budget

A host has two peers that its commits need, and four gateways. So one packet in each direction of each of those and one sync, every 4 ms, is the floor for that latency.
The counts are for one write, over all metadata machines, on VMs.

| | Before | Floor at 4 ms | Now |
| --- | --- | --- | --- |
| Raft packets | 0.63 | 0.27, and 0.05 for standbys | 0.30; a cycle lasts about 4.5 ms |
| Socket writes, with the replies | 1.39 | 0.85 | 0.78 |
| TCP segments, the tunnel's included | 7.2 | | 4.6 |
| Syncs | 0.22 | 0.13 | 0.13 |
| Context switches | 6.0 | 1.3: packets, timer and sync | 3.2 |
| Commands; rows | 0.86; 24 | 0.8; 21 | 0.86; 24 |
| CPU of the processes; of the machines, µs | 625; 1,000 | | 464; 753 |
| PUT p50; p99, ms | 43.4; 64.8 | | 42.1; 63.7 |

These are single runs on one set of four-core VMs: `bench write --size 1024 --warmup 6s --duration 10s --costs` from four clients, on a new cluster each.
Another run of the new code gave 802 µs and 44.4; 65.7 ms. So the CPU fell by 20 to 25%, and **the aim is still missed**.

## Each change

| Change | Its own gain | Method |
| --- | --- | --- |
| A cycle of 4 ms that sends when its sync ends | Syncs 0.21 to 0.14, Raft packets 0.60 to 0.47 | One run each on a loaded machine; only counts are reliable |
| Standbys' acknowledgements wait for the tick, and marks need no ReadIndex | Raft packets 0.47 to 0.33 | Counts; the two were not separated |
| Both rows above | Process CPU 565, 481, 501 to 450, 430, 426 µs; p50 37.7, 37.7, 34.8 to 35.7, 36.6, 34.9 ms | Alternating runs of 7 s, the whole layout on an idle 32-core VM |
| Raw socket calls on metadata nodes | 390, 368, 373 µs; context switches 5.3 to 3.5 | The same runs |
| Raft packets of both directions on one connection | Segments without data 0.56 to 0.37 | That VM, other runs |
| The loop writes its packets and replies itself | Not measured by itself. In a trace beside a job, a connection's writer had waited up to 10 ms for a processor, on each hop | Execution traces of two hosts |
| Replicas that nobody waits for apply one at a time | Not measured by itself. In those traces, most runs of 7 to 18 ms were theirs, all started by one tick | |

### The cycle

The loop used to take its events every 2 ms, and a finished sync waited for the next turn like any other event. Doubling the interval would have added 1 ms to each of
up to six waits. Now the end of the sync is the moment at which the host sends, so an acknowledgement never waits, and events are taken twice in a cycle.
With half of the packets and syncs, the latency did not change.

A notice is safe only under the epochs that its leader knew when it computed it. So notices are computed only in an iteration that sends, and only the messages that
could already wait for a tick wait for the sync. The protocol is unchanged. The fault tests of `consensus` now run paced, which they never had.

Aligning the cycles of all nodes on the wall clock was rejected: the VMs' clocks agree only within tens of milliseconds, and a wrong phase costs a whole interval on every hop.

### Packets that nobody had counted

The cycle should have left 0.3 Raft packets, and left 0.47. Counting each send by peer and cause showed two sources.

- Two hosts in different sites are standbys of each other's groups. An acknowledgement left at once and took the deferred appends with it, whose acknowledgement did the same. That
  exchange ran at 90 packets a second, and by accident let a standby replace a slow disk in the leader's site. The leader now does that on purpose after 20 ms.
- A gateway's mark is an entry that has just been confirmed, and a standby's database is up to 250 ms old. So each renewal fell back to a linearizable read, with a round of heartbeats.

### One connection

TCP acknowledged each one-way packet with another packet. Gateways' connections had few of those, because requests and replies alternate.
Only a connection's dialer detects its failure, so the other node uses it only while it has carried a packet within a second.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| An interval of 6 ms, for hosts and gateways | 629 µs (process 410), for p50 46.5 and p99 66.1 ms. So about 360 of the 750 µs are paid for each cycle, and 390 for each write. The p99 beside a job has less room than the CPU has |
| Transparent huge pages | A dependent load from memory takes 190 instead of 390 ns here, so we expected a tenth. On the VMs it was 739 and 747 against 753 µs. A first touch also stalls for up to 7 ms |
| Handing over the Go processor before `fdatasync` (`entersyscallblock`), so that the runtime's monitor sleeps | 394, 379, 399 against 390, 368, 373 µs: the handover costs the wake-ups that it saves |
| Committing the database batch on another goroutine, while the applier continues on the original | Built in the commit "Commit a busy replica's database batch in the background", and removed in the next. Of the batches that a reply waited for, 0.31% took over 5 ms and 0.020% over 10 ms with it, and 0.16% and 0.014% without (one 34 s run each, 12,000 writes/s, hosts on eight reserved cores). It was meant for Pebble's growing memtables, whose clearing took 90 ms of one 4 s profile on a VM with cold memory. It was not run on such VMs or beside a job |
| One entry or one call for all of a host's shards | Their frames already share packets, syncs and wake-ups (reasoned) |
| Applying still later on standbys | A witness, which applies once in 50 ms, pays three quarters of what the average replica does. The cost is cache misses in the memtable, not the calls |
| One garbage row for each command | Four of a deleted object's ten rows; about 6% of a server with all roles (reasoned from a profile). The classification of copies would lose its shortcut through the queue |

## What remains

Applying is now 47% of a metadata process: inserting into the memtable 19%, at 4 µs for each row, and decoding and allocation most of the rest. Two of an object's
three rows are its copy index, so the next large step is another layout for that. A write still allocates 200 objects and 17 KB over its five replicas.
