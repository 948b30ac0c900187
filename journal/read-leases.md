# Reading without a round trip

## Problem

ReadIndex costs one round trip at the leader and two at a follower in the other site. The target for a GET is 2 ms.

## Decisions (reasoned; the alternatives were not built)

- **Hold back the commit, not the readers.** No reader may see a write before every holder has it. A second "visible" index
  would need a check in ReadIndex, views, results and snapshots; holding back the apply can deadlock, because the library does not campaign
  with a committed membership change unapplied. Instead the leader lowers each acknowledgement to the holder's before the library sees it.
  The commit index then means "visible", and nothing else changes.
- **Renew with heartbeats, not through the log.** Renewal entries would make 17 idle groups sync several times a second.
  The log would have told a new leader who the holders are. Votes do that instead: each lists the holders
  that the voter has heard of, and for how much longer. A restarted voter has forgotten, and names everyone for 0.9 s.
- **Time the wait from the last heartbeat.** Waiting a whole lease after an election would make a failover up to 2.1 s.
  Promises run during the election timeout, and a holder that answers in the new term is not waited for at all.
- **One holder for each site.** With four, every write would wait for the slowest of four disks and any death would stall every shard.
  Responses name the holder, and the router prefers it. A holder that is three heartbeats behind loses its lease.
- **Readers compute conflicts.** The loop publishes the slice of unapplied entries, at no cost. A read runs first and reports
  the spans that it covered, so a page of a listing conflicts only up to its cursor. Each entry is decoded once, by the first
  reader. Such a read yields no applied index for later pages; each page is a lease read of its own.

A read of a key in flight waits up to a round trip at the leader, which cannot know whether the other site has confirmed it.
So a listing of a range that is being written is no faster there than before.

## Evidence

`test/model/leases.pml` (three voters, two terms, pauses, a release, one restart, one drifting clock) has 1,102,722 states and fails for each of
13 removed safeguards. It does not model membership changes or the conflict check; tests on the real code cover those.

The soak found a bug that neither had. A follower's read request was forwarded back to it after it had been elected, and
recording the notice for "the requesting peer" made it a peer of itself. It granted itself a lease that it never acknowledged, and the
shard committed nothing more (seed 12, `pause-site`). After the fix, seeds 12 to 15 passed with eight metadata and network faults each.

Two tests expected an isolated site to refuse reads at once. It now answers, correctly, until the lease ends, so they wait 0.8 s first.

## Measurements

Local cluster, 20 ms between sites, one run each, at a load average of 160 to 480 on 32 cores.

| 4 KB GET | p50, east | West | p99 |
| --- | --- | --- | --- |
| Neither leases nor notices, 100/s | 31.0 ms | 47.5 ms | 59 ms |
| Leases alone | 4.2 | 3.8 | 28 |
| Both | 3.4 | 3.3 | 7.8 |
| Both, 200/s beside 4,000 PUTs/s of other keys on four shards | 4.7 | 4.6 | 20 |

A listing of 1,000 keys took 28 ms on that machine, with or without those writes. With 100 ms between sites and 16 shards its median
was 62 ms, so it makes no round trip; the 13 ms target was not shown.

At 300 PUTs/s, the longest stall was 0.91 s when a metadata node was killed, 0.94 s when one was paused and 0.17 s when one
stopped gracefully, with no error. `BenchmarkFailover` had a median of 0.92 s and a worst of 1.07 s; before leases they were
0.7 to 0.8 s and 0.9 to 1.2 s. The new cost is that the death of a follower that holds a lease stalls writes too.

## By itself at 20 ms

An idle machine, 1,000 requests a second, three runs; the method is in `docs/performance.md`. The GET p50 falls from 23.1 ms in east
and 43.1 ms in west to 1.6 ms, and the p99 from 45 to 2.5 ms. PUTs do not change. The nodes' CPU for 4,000 PUTs and reading them
back falls from 27.8 s (27.7 to 28.0) to 25.5 s (25.3 to 26.4).

## Moved copies (reasoned, not timed)

A `ChangeCopy` does not name its key, so at first it conflicted with every read, and repair delayed all of a shard's
lease reads. It now writes a span for its blob ID, and a lookup adds the spans of the blobs that it returns. Listings return no copies.
