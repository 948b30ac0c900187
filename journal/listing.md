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

## The client was the larger half

With leases, a page of 1,000 keys took 11.5 to 15.5 ms on an idle local cluster. The guess was the shards or the merge.
It was `encoding/xml` in the Go client: 8.7 ms against 0.5 ms for one pass over the tags (`BenchmarkDecodeListing`, loaded
machine). The page now takes 3.8 to 4.3 ms, and 1,000 common prefixes 6.5 to 6.7 ms instead of 9.0 to 11.6 ms. Other clients
still pay for their own parsers. Over 16 shards and a million keys the two take 4.7 and 15.8 ms (one run); the second
is the 16,000 seeks and two rounds above, and remains.

## On real machines

Six four-core servers answer in 16 ms, against a target of 13. Two hops within a site take 5 to 6 ms there, and the 220 KB of XML and about 100 KB of rows take
about 2.5 ms at the links' rate (computed). The rest is CPU. A third of the servers' CPU decoded the copies and attributes of 1,536 rows, which the listing then dropped.
Skipping those fields took `BenchmarkReads` from 1.52 to 1.67 ms to 1.17 to 1.31 ms, and from 22,800 to 9,000 allocations (four quiet cores, three runs each).
That is too little to reach the target, and it has not been timed on those servers.
