# Listing over hashed shards

## Problem

Keys are spread by a hash of the whole key, so a page of 1,000 keys merges all 16 shards. Asking each for
1,000 rows reads 16,000 to return 1,000.

## Options (row counts are computed; only the second was built)

| Option | Rows read for 1,000 keys | Rounds |
| --- | --- | --- |
| The whole limit from each shard | 16,016 | 1 |
| The expected share plus four standard deviations, then refills | 1,536 | 1, rarely 2 |
| The expected share alone, then refills | about 1,000 | nearly always 2 or more |

A common prefix breaks the estimate: a directory of 100 keys is in nearly every shard, so each shard
supplies nearly the whole page. The second round therefore uses each shard's observed share of the rows
merged so far, and refills all short shards in parallel. Within a shard, a common prefix costs one seek.

Only a shard's first request needs a quorum. Its answer carries the replica's applied index, and a refill
reads any replica that has reached that index.

The same merge serves multipart uploads and job results.

## Measurements

`BenchmarkReads`: 200,000 keys in 2,000 directories, 16 shards, no delay between sites, in one process on a
shared 32-core machine.

| Page | Load average about 60 | Three runs at a load average of up to 310 |
| --- | --- | --- |
| 1,000 keys | 2.5 ms | 5.3, 5.8, 5.5 ms |
| 1,000 common prefixes | 11.4 ms | 40, 35, 35 ms |

Across real sites a listing also waits for the slowest shard's ReadIndex, at least one round trip. The
target of 13 ms at 20 ms between sites therefore needs read leases; the merge leaves room for it.
A page of common prefixes still makes about 16,000 seeks, because every shard has every directory.
