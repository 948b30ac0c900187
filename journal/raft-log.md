# One event loop and one log for all Raft groups

## Problem

A metadata node hosts 17 groups. A log and a goroutine for each would mean 17 streams of syncs and
packets. An earlier prototype (one group, no TCP or TLS) carried 60,000 commands/s at 22 ms and 64 µs
of CPU a command, provided that commands shared entries and storage writes were asynchronous.

## Decisions (reasoned; the alternatives were not built)

- **One loop for a host.** An iteration ends with one log request and one packet for each peer, so
  batching needs no timer and grows with the load. The price is that Raft work uses one core.
- **Entries are read from memory only.** The disk log is written, replayed at start, and never read
  otherwise, so it needs no index. A committed entry is applied without waiting for the local sync.
- **Self-contained records.** Each has the hard state and the ID of the entry before its entries. Replay
  can then skip a damaged frame and keep the later ones. Keeping only the valid prefix would
  discard the newest votes and entries, which matter most.
- **Checkpoints instead of tracking segments for each group.** Every 128 MiB the host rewrites each
  group's unapplied entries, flushes the databases and drops the older segments. An idle, stopped or
  leaderless group cannot pin the log.
- **Segments are recycled.** An fdatasync over written blocks had measured 0.17 ms, against 0.48 ms
  over fallocated ones. Filling new segments with zeros would double the bytes written.
- **The last segment is copied at start.** After a failed fsync the page cache can hold frames that
  the disk lacks, and a second fsync would not write them.
- **Snapshots are pulled, from any replica.** The leader keeps no transfer state, and 14 GB need
  not cross sites. Installation, discard and start share one path, `restartNode`.

## Measurements

`go test ./internal/consensus -run xxx -bench . -benchtime 1x`: five hosts in one process, one disk, TLS,
20 ms between sites, 250-byte commands, 4 s open loop. The 32-core machine was shared, at a load average
of 20 to 200, so these are rough. Ranges are over three runs. CPU includes all five hosts, the link
emulator and the load generator.

| Groups | Commands/s | Leader's site, p50 ms | p99 ms | Other site, p50 ms | CPU µs a command | Commands an entry |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 15,000 | 21.5 to 23.1 | 26 to 88 | 41.9 to 44.2 | 343 to 564 | 1.1 to 1.2 |
| 1 | 60,000 | 29 to 121 | 60 to 648 | 52 to 174 | 101 to 195 | 1.7 to 3.6 |
| 16 | 15,000 | 22.7 to 24.9 | 64 to 97 | 43.8 to 46.5 | 569 to 653 | 1.1 |
| 16 | 60,000 | 25 to 39 | 75 to 209 | 49 to 72 | 116 to 274 | 1.3 to 1.7 |

120,000/s was not sustained (p50 0.2 to 4.5 s). The slowest such run used under two cores, so it waited
for the shared disk or for CPU; which one was not established. At 200,000/s, at a load average of
about 60, some groups also lost their leader. An idle host with 17 groups used 4 to 6% of a core.

CPU for a command is 2 to 5 times the prototype's. The profile at 15,000/s has 25% in system calls, 12%
in the Go scheduler, 10% in the emulator and 5% in `raft.Step`: with idle cores every command gets
its own entry, packets and wake-ups. The cost falls as the load rises.

## What did not help

Both switches are in commit 3a357a2. 16 groups, 15,000/s, three alternating rounds. The first round had
the lowest and steadiest load (70); in the others the machine's load decided every figure.

| Variant | Packets a command | CPU µs | p50 ms |
| --- | --- | --- | --- |
| Neither | 3.80 | 445 | 24.7 |
| Drop commit-only appends to peers that wait for nothing | 3.79 | 458 | 25.2 |
| Hold proposals while a log sync is in progress | 2.77 | 403 | 25.6 |

The guess that commit-only appends caused many packets was wrong. Holding saves a quarter of the packets,
but adds part of a sync to every write, and its CPU gain was within the noise. Both were removed;
holding deserves another trial on quiet 4-core machines. Aligning the heartbeats of all groups did not
change the idle figure either (4.2% before, 4.3% after).

## Failover

Heartbeats are 100 ms apart and the election timeout is 600 to 1,200 ms. A node that led 16 groups was
cut off, and each group was sent a write at once. The median stall was 0.7 to 0.8 s. The worst of the 16
was 1.0 to 1.5 s in four runs, and in the fifth a write failed after 1.5 s without a leader. Split votes
were the likely cause, as timeouts have only 12 possible values. A candidate now retries once, after a delay
set by its rank: the worst was 0.9 to 1.2 s in five runs, with no failure.

## Zeros after all

Segments are recycled only after the first checkpoint, which a host reaches after about a minute at 15,000 writes/s and much later at lower rates. Until then each sync also converted
preallocated blocks, through the journal. 1,000 appends of 3,000 bytes on ext4, three rounds on reserved cores and a shared disk:

| | CPU µs of the calling thread | p50 µs |
| --- | --- | --- |
| Preallocated | 90 to 112 | 252 to 416 |
| Written before | 50 to 69 | 125 to 192 |
| Written before, with `O_DIRECT` and `O_DSYNC` | 38 to 51 | 114 to 177 |

A new segment is now filled 256 KiB ahead of its frames, so only the first 128 to 256 MiB are written twice. In `BenchmarkPropose` the difference was within the noise of that machine.
Direct writes would save little more, and the test doubles of the file system do not have them.

One sync for a server's Raft log and its blob segments was not built. `fdatasync` covers one file and `syncfs` also covers tables and tasks' scratch files, so the two would need a common
log, in which every small blob is written twice or which segments are made of.
