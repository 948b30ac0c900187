# Bounding the work of queries

**Problem.** A page ended only when it had enough rows to return. A scan that filters could so read a whole shard in one query, without
credit, after its caller had gone, and any number of times at once. One shuffle with 1,024 reducers took the cluster down that way ([N827](bugs/n827-sparse-shuffle-stopped-the-cluster.md)).

## Design

- **Cost.** `RunQuery` adds up the estimated CPU time of what it examines. A scan that filters ends its page at 10 ms of that, or after 100 ms
  on a slow disk, and returns a cursor. The first page of results ends at 2 ms, since it waits for no credit. The constants come from the
  earlier benchmarks (1.25 µs for a row, 0.27 µs for a skipped result); those for globs are estimates.
- **Credit.** The pages of a job's inputs and results pay for that cost, the first one too. A replica's gate has at most two pages of one job's results,
  so 1,024 reducers do not stand in front of another job's commits.
- **Slots.** A host runs as many scans as it has cores, and at least four, for jobs and maintenance, and as many again for users' listings. A scan first takes a slot of
  its job, snapshot or bucket, so it finds at most one round of each other owner's pages ahead of it. After 1 s it is refused: as `Overloaded` if other scans have
  ended meanwhile, and otherwise as `NotReady`, which sends the client away from a hung disk.
- **Callers that have gone.** A query checks its context at each row that it pays for, and a page's request now carries its deadline. The transport has no message for
  an earlier cancellation; such a page wastes at most its wait and its 10 ms.
- **Cancelling a job** takes `GetJob`, `PutJob` and `CloseJob`, which wait for neither credit nor slots.
- **Timeouts.** `ScanWithTimeout` applies to each page of a shard. It used to apply to a merged page of 16,384 rows, which a sparse scan never fills.
  A refused page of results is repeated, since a reducer that starts over only adds load.

## Audit

| Query | What bounds its work | Credit | Slot |
| --- | --- | --- | --- |
| `GetObjects`, `GetJob`, `CountResults`, `FindForeignFence`, `WaitForHold`, `WaitForMutation` | The keys of the request | No | No |
| `GetUpload` | 10,000 parts | No | No |
| `ListObjects`, `ListVersions`, `ListUploads` | 4,096 rows or 2 MiB. One seek passes a common prefix | No | Listings |
| `ScanJobIndex`, `ListJobs` of active jobs, `TABLE_BUCKETS` | The same; rows of other owners count | Further pages of buckets | Listings |
| Other `ListJobs`, `SumPublications` | The same | By cost | Deferrable |
| `ScanResults` for a partition | **Was unbounded.** Cost, plus the open rows of its cursor | By cost | Deferrable |
| `ScanResults` after a task (`ScanOutputsAfter`) | **Was unbounded.** The same from format 5 on | By cost | Deferrable |
| `ScanPin`, with a sparse glob or a writer scope | **Was 100 ms, charged as 1.3 to 5.** Cost | By cost | Deferrable |
| `MatchSelectors` | **Was 100 ms, unchecked between selectors, and one scan for each.** Cost | By cost | Deferrable |
| `GetPinned` | A batch of keys. **Each was tested against every glob** | No | Deferrable |
| `ScanCopies`, `ScanGarbage`, other tables | 4,096 rows or 2 MiB; skipped rows count | By rows | Deferrable |
| `ClassifyCopies`, `TABLE_RECOVERY`, `TABLE_CLOCK_GAPS` | 4,096 copies; the pending writes | By rows | Deferrable |

Two things have no bound of their own, and only hold a slot. One step of a Pebble iterator passes any number of tombstones that are not yet compacted. And a page of results
reads the rows that overlap its start: few as a rule, but most of a shard's if the keys of two inputs' globs interleave. A row is now open only if it has a further result for the reader.

## Short pages

Only an absent cursor ends a scan. `pager` and `merger` have always read it so, also in version 4, because a sparse glob already gave empty pages.
`ListCopies` takes an empty page for the end, so the scans that do not filter still end by rows and bytes alone, and never by time.

A cursor can move between replicas of both versions. Version 4 ignores `after_task` once there is a cursor, so no page ends before that task until format 5 is active.
Each version starts `MatchSelectors` over at the other's cursor.

## Options

| Option | Outcome |
| --- | --- |
| Charge the measured time | A busy host would charge for its own queue, and tests could not be exact (reasoned) |
| Refuse overdue pages in the gate, as for commits | 1,024 pages would still queue for 2 s before every other job's batch (reasoned) |
| Wait for a slot until the deadline | Clients hedge after 2.3 s, and the losing attempts still run (reasoned) |
| Result rows by partition | Removes the product of results and reducers, but changes the stored format; not built |
| **Cost, credit and slots** | With 4,000,000 maps and 1,024 reducers on 8 shared cores, none of 188 other requests failed in 75 s, and the slowest took 0.3 s. Before, all failed after 25 s |

The shuffle itself still costs 0.27 µs for each result and reducer, about 1,100 CPU seconds here, and had not ended after those 75 s.
