# Writing a job's records behind its results

**Problem.** On 476 storage nodes a job of 200,000 short tasks waited for the metadata hosts, and its entries delayed the users' writes. On a local cluster, applying
was 40% of those hosts' samples during a job, of which about a third were idle ticking, and a batch of 256 held a shard's applier for half a millisecond or more. Nearly all of that was the making of rows: the record, the result row,
the key filter, two skip lists and four copies of 390 bytes. Deciding a result is a bit in a bitmap and two counters.

## Design

Where a batch's outputs can replace nothing, the applier decides and counts it, indexes the copies of stored outputs, and keeps the log's compressed bytes as one row. The replica *unpacks* that row later.

- **It is each replica's own decision, and no entry.** The state that commands and queries see does not change, so there is no new message, and a replica that has restarted or lacks room simply writes the rows at once.
  It can therefore rest on the cache of [exclusive prefixes](bulk-commit.md), which is not deterministic.
- **Two functions guard all readers.** Every row is read through `visitValue` or `withIterator`. There the applier unpacks what the range overlaps, and a query fails, unpacks and runs again.
  No reader merges anything. [An earlier entry](job-critical-path.md#designs-that-were-not-built) had rejected packed rows for their twenty readers.
- **A goroutine does the rest,** 2 s later, on a quarter of a core for the host. It sorts 8,192 results and commits them in chunks of 128 KiB, beside the applier. In that order the memtable costs 0.16 µs a row.
  The last chunk deletes the packed rows, so a crash or an abandoned run leaves rows that the next run writes again, and that nobody could have read.
- **A state hash unpacks everything first.** Snapshots and backups carry packed rows as they are.
- **The bound** is 65,536 results or 16 MiB for a shard, which one entry may have to unpack. At two thirds of it the goroutine stops pausing; that is reasoned, and was not measured by itself.

## One replica

`BenchmarkApplyJob`, µs for a result, two runs on a loaded machine. Both variants have the reused buffer for decompression.

| | Until the reply | Unpacking | Flushes, compactions, collector |
| --- | --- | --- | --- |
| Rows at once | 2.12, 2.22 | | 3.37, 3.43 |
| **Packed** | 0.48, 0.51 | 1.38, 1.38 | 3.27, 3.44 |

So the total hardly changes: 5.1 to 5.3 µs against 5.5 to 5.6. Sorted runs pay for the second decoding, and no more.

## A cluster

`dev up --shards 16` on 32 cores, `bench job --inputs 200000 --max-size 4096`, 4914336a against 01a38d71. Three alternating clusters of each, separated by semicolons; the host took CPU time from the first of each.

| | Before | Packed |
| --- | --- | --- |
| Metadata CPU during the job, µs a task on five replicas | 47, 33, 32; 35, 29, 27; 30, 28, 28 | 20, 20, 18; 20, 18, 16; 18, 16, 15 |
| Job, s | 1.17, 0.90, 0.87; 0.90, 0.79, 0.75; 0.81, 0.78, 0.75 | 0.81, 0.80, 0.78; 0.80, 0.72, 0.70; 0.73, 0.70, 0.66 |
| Beside 1,500 writes a second | 1.26, 1.29; 1.02, 0.95; 0.92, 1.01 | 0.99, 0.97; 0.88, 0.87; 0.88, 0.88 |
| Their p99, ms | 68, 81; 59, 68; 62, 59 | 51, 49; 51, 51; 53, 53 |
| `job cat` right after the job, s | 0.23 to 0.31 | 0.26 to 0.36 |

The CPU time fell to 0.6 and not to a half. It includes the idle ticking of seven processes, and what is left of a result is mostly its way through the log and the transport.
The p99 covers the job, and not the unpacking after it.

## The listing

The suspicion that [bounded queries](bounded-queries.md) had made it dearer was wrong. Half of it was decoding each record and encoding it again, so a page now copies the stored fields.
`BenchmarkListInputs`, µs for an input, three alternating runs:

| | A prefix | `runs/**` | `runs/*/*/*.fastq.gz` |
| --- | --- | --- | --- |
| Version 4 | 1.58, 1.43, 1.44 | 1.62, 1.58, 1.54 | 2.16, 2.24, 2.23 |
| Before | 1.47, 1.43, 1.48 | 1.63, 1.55, 1.51 | 2.23, 2.21, 2.16 |
| **Stored bytes** | 0.78, 0.80, 0.86 | 0.93, 0.92, 0.89 | 1.55, 1.61, 1.51 |

A real host's profile had 14% in scans, but those were a scan of all records and the orphan sweep. The first would have unpacked every job at each page, because its range ends with the table.
A page now needs only the rows before its cursor.

## Other options

| Option | Result |
| --- | --- |
| Unpacking into ingested tables, commit 80e2b2b6 | 11.4, 11.4, 11.3 µs a result in all, against 7.4, 7.0, 7.3, beside 1,000 PUTs for each job; 520 bytes of flushes and compactions against 320. I had expected a gain. A database has no log of its own, so the packed rows must be flushed before their table is ingested, and each job adds a flush. An ingestion also holds back other commits, for 2.3 ms. Removed |
| Batches of 512 results instead of 256 | In the same cluster runs, apart from one that lost CPU time: metadata CPU 13.7 to 17.3 µs against 15.0 to 18.2, the writes' p99 45 to 49 ms against 49 to 55, and the job beside them 0.90 to 1.09 s against 0.85 to 0.89. A batch that cannot be packed would hold the applier twice as long. Not taken |
| Loading the key filter's words before the atomic updates | 0.24 against 0.28 µs, within the noise. Removed |
| Unpacking by log entries | A GET of an output would wait for a commit, and fail where a shard can be read but not written (reasoned) |
| Outputs that stay packed for good | It would save the unpacking and most compactions. Every write under the prefix would need a tombstone, and every GET a search of overlapping rows (reasoned) |
| Applying users' writes ahead of a batch; standbys that apply batches later | A batch now holds the applier for 0.13 ms, and every replica writes its rows later (reasoned) |
| Listing in both sites | A shard's pages follow each other, so each would add a round trip of 20 ms (reasoned) |

## Costs, and what stands in the way

- The first read of an output waits for its shard's unpacking, on that replica: 17 ms for 12,500 results, and 90 ms at the bound (from the benchmark's rate).
- A write under the prefix before the unpacking does that on the applier, so the shard's other writes wait once: about 30 ms, and 150 at the bound (likewise).
- A job's first batch in a shard is never packed. Nor are those of intermediate phases, of a bucket with versions, of a prefix that something else has written, or of a job whose replica has restarted.
- Jobs without a pause gain no CPU time, only its place beside the applier. Flushes and compactions are 60% of a replica's work for a result, and only fewer rows would lower them.
