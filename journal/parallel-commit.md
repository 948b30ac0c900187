# Parallel commit

## Problem

A PUT stored both copies and then committed its record: two round trips between the sites, where the limit is one.
Raft apply was already the largest item in the servers' profile, so the second step could not simply become a third.

## Where a staged record lives (reasoned)

1. *Write it to the object table at once, and keep an undo record.* Readers need no overlay, but every feature of the
   shard (pins, counters, the copy index) needs an inverse.
2. *Give it rows of its own, like an object.* About twice the Pebble writes.
3. *Keep it in memory, in a queue for its key, and execute the ordinary mutation at finalization.* Chosen. Execution
   uses the staging index, so pins need one new comparison and no other operation knows about staging.

The stored form is one row for each command. A command that empties one row and fills another reuses the key, so a steady
writer pays one Set and no Delete. Finalizations travel in the writer's next command. The writer waits up to 15 ms
for one, and only if it has other staged writes in flight to that shard. So a writer below about 50 PUTs a second
for each shard sends nearly two commands for each PUT (reasoned). That matters with many lightly loaded gateways.

## A hedge aborts

The first design let a hedged write move the staged record to its new copies. Aborting and committing in two steps under the
same ticket costs the same round trip and needs no new transition. It also withdraws the record early: when the sites
are cut, a live gateway aborts after its hedge delay (normally 100 ms), before any reader asks for a resolution at 250 ms.
A refused copy is still stored and acknowledged, without the incarnation, so a refusal never causes a second upload.

## One copy answers, and the other does not

The plan was "finalize and repair". That exposes a version with one copy, and a plain cut between the data sites
would do so for every abandoned write. Three things narrow it. Probes also go through the witness, so a cut hides no
node. If only a node is down, the resolver makes the second copy *before* it finalizes. And the background pass never
finalizes a single copy; only a blocked request does.

When a whole site is silent, a confirmed write and one whose second copy never arrived look the same, so the survivor
either serves both or neither. At first it served them from one copy, and losing that node lost the key with its confirmed
predecessor. Keeping the predecessor's bytes would not help, because a reader has seen the newer version. So the resolver now
makes a spare copy in the surviving site before it finalizes, and answers 503 if no node can take one. What remains is the
loss of both data sites, one after the other, before the repair. The model has no spare; two tests in `internal/object` cover it.

## What the model found

`test/model/parallel_commit.pml` has one staged write and its successor, two concurrent resolvers, a reader, the orphan
collector, node restarts, one lost disk and one lost site: 3.0 million states. It has no pins and no holds; the shard's
simulation covers those. Each of 15 broken variants must fail. Two of them were the real code, which had by then
passed its tests and two runs of the history checker:

- **A stale abort.** Resolver A replaces a silent node's copy. The ticket is closed, so the collector deletes the
  replaced copy. Resolver B, with the older record, hears "never had it" from that node and aborts a confirmed write.
  An abort now lists the copies that it probed, and is void if the record has changed.
- **Verified without a copy.** An unverified write that had lost its only copy was dropped from repair by the verdict that
  means "verified", so its paused gateway could then confirm it. Ending a repair is now a verdict of its own.

## Writes under a snapshot's hold

A held write used to be resent after the hold, to learn its outcome and to prove that both sites had the deciding entry.
A held staged write needs neither: nothing but an abort drops it, and readers wait for it from its arrival. So it is
confirmed as soon as the hold ends. The wait for the hold itself stays, because it makes the pins one instant. Other
writes still pay the second commit. The price is that a read of a held key waits for the hold too.

## Measurements

All on a shared 32-core machine with a load average of 260 to 480, so the link was slowed until it dominated.

`mobula bench write --size 4096 --rate 200 --rtt 100ms`, commit notices on, alternating runs, in ms:

| | p50 | p99 |
| --- | --- | --- |
| Two steps | 214, 499, 210 | 228, 843, 224 |
| Parallel commit | 112, 109, 126 | 147, 140, 180 |

`BenchmarkApplyPuts`, one replica, for each PUT, three runs:

| PUTs in a command | | Pebble writes | CPU µs |
| --- | --- | --- | --- |
| 1 | two steps | 5.00 | 35, 32, 32 |
| 1 | staged | 6.00 | 33, 35, 35 |
| 16 | two steps | 3.13 | 18, 12, 11 |
| 16 | staged | 3.18 | 16, 14, 22 |

That is a steady writer. Irregular arrivals add a Delete to some commands.

`BenchmarkWritesBesideSnapshots` at 10 submits a second, slowed five times (100 ms, 200 writes and 2 submits a second)
and with 4 shards; records only, three alternating runs at a load average of 150 to 210, in ms:

| | Write p50 | Write p99 | Pin p50 | Slowest of 15 pins |
| --- | --- | --- | --- | --- |
| Unstaged | 108, 111, 104 | 321, 371, 308 | 107, 113, 106 | 122, 244, 109 |
| Staged | 105, 111, 104 | 209, 240, 204 | 108, 112, 104 | 232, 227, 209 |

A held write takes at most two round trips instead of three. The slowest pin is probably the first, whose selector has
no match yet and so waits for the staged writes (not checked). Earlier runs at a load average of 480 were all noise.

## Not done

Both were done later; see [metadata-write-cost.md](metadata-write-cost.md).

- A read within about one round trip of a PUT of its key waits for the finalization. The writer could tell the replicas
  outside the log, but then lookups and listings would need to overlay the pending table.
- The writer's row and the bucket's row are written once for each command. Once for each Pebble batch would save up to two
  writes a command under load, and needs a hook in package consensus.

## By itself at 20 ms

An idle machine, 1,000 PUT/s, three runs; the method is in `docs/performance.md`. The PUT p50 falls from 45.4 to 23.7 ms in east
and from 65.8 to 44.2 ms in west. The nodes' CPU for 4,000 PUTs and reading them back rises from 27.8 s (27.7 to 28.0)
to 31.2 s (29.6 to 31.4), or 12%. A GET directly after its key's PUT takes 22 ms, where another takes 1.2 ms.
With all steps on, ten job submissions a second on the written directory raise the write p99 from 30 to 77 ms.

## A spare that stayed

After a cut, a test sometimes found three copies for good. A leader in the isolated site had begun to resolve the write before the other site added its spare. When the
cut ended, it verified the two copies that it knew of and finalized, so nobody removed the third. Resolving earlier made that more frequent: 3 runs in 36, against 1. The
resolver now reads the record again before it removes spares, and the shard still requires all the verified copies to be linked.
