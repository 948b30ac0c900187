# Submitting a job without leaking its pins

**Problem.** A submission pins a snapshot in every shard and writes the job's record in one. A gateway can die between
the two, requests can be resent or concurrent, and every serial round trip counts toward a one-input job's 200 ms.

**First version.** Write a record that names the snapshot, pin, then mark the job running. Every pin could be found from a
record. It needed a list of snapshot IDs for concurrent duplicates, and records for dry runs and rejected submissions. It
also had a hole: a gateway that was paused past the cleanup, pinned, and then died would leak for good.

**Now.** Pin, then create the record. The scheduler's claim is that one write, and its first scan of the inputs overlaps
it; no task is sent before it commits, so rows never mix two snapshots. A duplicate loses the compare-and-swap and releases
its own pin. Schedulers list the pins once a minute. For one that is ten minutes old and has no record, they first write a
rejected record, so a slow gateway fails instead of starting a job on released pins.

One-input job from submit to the end of the wait, p50 of 20, local cluster with 20 ms between sites, alternating, on a
machine at a load of 55 to 80. The second row also has commit grouping, which does not delay a one-input job.

| Version | ms |
| --- | --- |
| Record first | 271, 257, 297 |
| Pin first | 255, 242, 252 |

The serial steps that remain are the pin, the claim, the output's bytes, its row, closing the shards and the final record.
Each metadata step costs two round trips when its leader is in the other site. Answering the wait before the final record
commits would save one, and was rejected: after a scheduler's crash the status would go from `succeeded` back to `running`.

**A wrong guess.** `job rm` first deleted the record. The shards keep a deleted job closed, to refuse late commits, and the
ID derives from the token. A reused token would therefore have started a job that could never commit. Removal now leaves a tombstone.

**Cancellation** writes a `Cancelled` row for each input that has none, instead of deriving those lines from the snapshot.
Results then outlive the pins, and one count check covers all three final states. The price is time: a million failure rows
took 23 s on the loaded machine above.

## A long list of named inputs

`job submit --inputs-from` with 200,000 URLs in random order, 16 shards, the whole local cluster on four cores and the schedulers
stopped, three runs each. Each replica stores one row for each key, and inserted them in the user's order.

| Keys sent | Submit, s | Metadata CPU of all replicas, s | Gateway CPU, s |
| --- | --- | --- | --- |
| In the list's order | 2.04, 1.70, 1.65 | 5.0, 4.1, 4.2 | 0.7, 0.7, 0.6 |
| Sorted for each shard | 1.28, 1.28, 1.06 | 2.4, 2.4, 2.0 | 0.7, 0.8, 0.7 |

The second row also has no pacing of socket writes, which does not matter for a few hundred large entries. One row for a run of keys
would remove most of the rest, and was not built: it needs a second stored form beside the one that old pins have, and a prefix costs nothing for each key.
