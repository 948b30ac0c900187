# The snapshot barrier

## Problem

A job reads its inputs as they stood at one instant, over 16 independent logs. Each shard holds the
matching writes and pins its index; when all have, the holds end. Holds of different jobs overlap, so a
write on a busy directory could wait forever, and submit latency is part of every job.

## What a held write does (reasoned)

1. *Reject it, and let the client retry.* The shard does not know that anyone waits, so it cannot be fair.
2. *Apply it, and withhold its acknowledgement and its readers.* Nobody starves, but two overlapping
   snapshots can each see one of two writes and not the other, so no single history contains both instants.
3. *Store it as deferred, and apply it in the entry that ends its last hold.* Chosen. The client waits in a
   call that the replica answers at that entry, and then resends once. The resend returns the outcome and
   proves that both sites hold the deciding entry. It costs one more commit; a way to wait for an index to
   reach both sites would shorten that.

## Fairness

If new holds simply queue behind deferred writes, two barriers can each hold a shard that the other waits
for. So a hold queues only if all blockers of some deferred write of its keys are older barriers. Waits go
from young to old, which excludes deadlock. A write's youngest blocker never gets younger, which bounds its
wait. Age is the submitter's clock; a wrong clock affects fairness only.

The first version ordered barriers strictly. The guess was that all queued holds would be granted together
when the oldest ended. They were not: shards receive writes at different moments, so on some shard each
barrier is queued behind its direct predecessor, and they run one after another. The fix rounds the start
time to an epoch, within which barriers never wait for each other.

`BenchmarkWritesBesideSnapshots`: 16 shards, 20 ms between sites, 1,000 writes/s into the pinned directory, in one
process on a shared machine. Ranges over three runs of 3 s, in ms; the variants ran side by side.

| Submits/s | Order | Pin p50 | Pin p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- |
| 0 (one run) | | | | 41 | 61 |
| 10 | strict | 45 | 48 to 73 | 45 to 50 | 131 to 149 |
| 10 | 50 ms epoch | 45 to 50 | 54 to 66 | 45 to 53 | 130 to 152 |
| 10 | 100 ms epoch | 44 to 48 | 52 to 74 | 45 to 52 | 129 to 147 |
| 50 | strict | 419 to 526 | 510 to 657 | 231 to 282 | 478 to 636 |
| 50 | **50 ms epoch** | 98 to 111 | 121 to 166 | 99 to 108 | 165 to 193 |
| 50 | 100 ms epoch | 49 to 66 | 115 to 153 | 116 to 120 | 195 to 211 |

The 50 ms epoch was chosen because it is the best for writers. At 10 submits a second the writers' p99 still
doubles: a held write pays its own commit, the rest of the hold, and the resend.

## One commit for a submit

The second phase does two things: it resumes writes, and it proves that no hold had lapsed. A replica
proposes a hold's expiry no sooner than 1 s after applying it. So if the submitter has every grant within
0.5 s of sending, by `CLOCK_BOOTTIME`, none had lapsed, and the second phase runs in the background. This
assumes bounded clock drift, not agreement. If the grants took longer or one was queued, the submitter
waits for the second phase, and after a lapse repeats the barrier with twice the timeout.
A pin then takes 45 ms where a plain write takes 41 ms.

Whether each selector matches anything is read from the nearest replicas at the pinned indexes, with no
quorum. Computing it in apply would save that local call, but a glob without a match would stall the log.

## Retention and scans

A superseded version moves to a row keyed by its blob ID, with a count of the pins that match its key and
predate it. A scan merges current objects, the pin's retained versions and its named keys.
One shard streamed 239,000 to 312,000 rows/s to a client in four runs (`BenchmarkReads`).

## Staged writes

A small unconditional PUT no longer pays the resend; see [parallel-commit.md](parallel-commit.md).

## What ten submissions a second still cost

With staged writes and 16 shards on four otherwise idle cores, one run of 4 s, the benchmark above gave a write p99 of 36 ms without
submissions and 56 ms with ten a second (86 ms for unstaged writes, which pay the resend). The difference is one round trip, and that is the
barrier's floor (reasoned): a write that follows the pin of its shard may not be confirmed before its site knows that every shard has pinned.
Sending that news outside the log would spare three of the four combinations of writer's site and leader's site, but the fourth is still more than
1% of the writes, so the p99 would stay. It was not built. On a whole cluster the rest is CPU: one submitted and cancelled job cost
48 ms on the metadata nodes and about 300 ms on six storage nodes, mostly for its sandboxes.
