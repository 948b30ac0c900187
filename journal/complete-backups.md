# A backup that stays complete

## Problem

A backup held records and no bytes. Whatever was deleted, overwritten or moved after it was listed again without bytes (K7), and so were
a failed staged write (N14) and the pins and intermediate outputs of removed jobs (N226, N339, N340). Each earlier fix deleted one kind of
such record after the restore, by probing the storage nodes, and left the next kind. The restore exited with 0 in all these cases.

## What to retain

| Option | Outcome |
| --- | --- |
| Delay every deletion | Keeps 2.6 billion rows a day at the target write rate, nearly all of objects that no backup lists. Rejected by that estimate. |
| Stop draining the garbage queue for the copies that a backup lists | Needs no new table, but nothing repairs a queued copy, and a drain could not end. Rejected by reasoning. |
| A job's pin over all buckets | It holds writes while it is placed, covers only current versions, and its cleanup rescans every retained row after each change of any pin. |
| Keep the blob linked, in a table of its own | Built. Repair, drains, rebalancing and fsck need no change, because they follow the copy index. |

A blob may be listed if the entry that wrote it is not after the snapshot. `Object.index` nearly says that, but a version that becomes current again
gets a new one, and parts had none. Both got a field. Data of earlier formats has 0 there, which is before every snapshot, and so is right.

The snapshot is no log entry, so its index is not known in advance. The retention therefore starts first, without a bound, and learns the index
a few round trips later. It retains too much only in between.

A row's key starts with the number of the latest backup. The obsolete rows are then one range, and a release needs no pass over the rows that stay.
Numbers were chosen over log indexes because a mutation that has waited behind a staged write executes at its earlier index.

Wrong guess: that retaining a version which only a job's pin still held was harmless. The restore of a released backup revives its retention,
which then took over such a version from the dropped pin, without bytes. A version now records, when its key loses it, whether any backup listed it.

## Copies that move

The snapshot names copies, and a move gives a copy a new ID on another node.

| Option | Outcome |
| --- | --- |
| Keep the old copy too | Doubles the space of a rebalance, blocks a drain, and does nothing for a dead node. |
| Each node looks up its kept copies by their labels | Needs a new query by bucket name, key and version, and misses the copies of format 1, which have no label. |
| Link the kept copy itself | Breaks the rule that a write ID which is unreferenceable stays so, on which a concurrent `gc --delete-kept` relies. |
| The shard's leader scans its records, lists the kept copies for those without any, and makes a new copy | Built. One scan, which also yields the number of unreadable objects. Only an object whose copies have all moved is copied. |

## Writes in progress

A staged write in the snapshot may have been confirmed, or be aborted a moment later. After a restore a probe cannot tell, because its copies may have moved.
The shard now notes the aborts while a backup is unfinished, and the backup carries that list. A write that stays undecided for 5 s is left to the resolver.
Mutations that waited for a hold or a staged write were never confirmed, and a restore drops them.
A backup of version 2 has no such list and may have staged overwrites, so that part of N14 stays.

## The limit

At the limit, either deletes stop freeing space, or the backup stops being complete. A forgotten backup must not fill the cluster, so the retention ends, by a log entry,
and the status is `degraded` until the next backup. The default is a quarter of the free space at the time of the backup. A limit that followed the current
free space was rejected: it falls when a node is down, and nothing may be deleted because of a failure.

After the loss of all metadata, no record says that a backup was released or had reached its limit. A gateway's saved map could, but that is another guess from a cache.
So the restore does not ask whether the backup should be complete. It observes whether it is, and exits with 1 otherwise. A replaced backup from which nothing was deleted still restores cleanly.

## Jobs

A restore cancels every job and drops all pins in the entry that restores the shard, and sends the same entry to the intact shards first. The leader then deletes the
intermediate outputs up to that index, so a job that is submitted afterwards is safe without any clock. This deleted the probing eviction.
The job's revision jumps by 2^32, because a scheduler that outlives the restore could otherwise overwrite the cancellation.
The checks of a succeeded job's result counts stay: they compare records, and guess nothing.

## Repair of lost blobs (N296)

A repair was charged its whole size before it started, so a blob without copies delayed the others. Asking for the sources first costs a round trip for each
copy, which is why only blobs of 16 MiB had that. The pacer now refunds a transfer that ends with absent or corrupt sources, and wakes its waiters.

## Cost

`go test ./internal/metadata/shard -run '^$' -bench OverwriteWithBackup -benchtime 100000x`, on a loaded machine. It includes encoding the command.

| Overwrite | Median of 5 runs (range), µs | Allocations |
| --- | --- | --- |
| No backup | 27.5 (24.4 to 32.3) | 53 |
| Of a version that the backup does not list | 29.9 (28.8 to 30.2) | 53 |
| Of a listed version | 27.2 (25.6 to 28.5) | 56 |

The differences are within the noise, at a load average of 87.

A retained blob has one row, and its copies' rows move there instead of into the garbage queue. A backup adds three log entries to each shard, and no pause.
Each shard's leader reads one row a second, and the leader of shard 0 one of each shard. A restore ends with a scan like that of `fsck`, which was not measured on a full shard.
