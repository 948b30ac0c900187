# Shuffling many small outputs

**Problem.** Every reducer read every map result, with the sizes of all its partitions. For 50,000 outputs of one line each, on a
local cluster of 16 storage nodes on a busy machine, the metadata nodes spent 0.10 ms on a task with one reducer, 0.27 ms with 16 and 4.4 ms with 256.
That is 17 µs for each pair of an input and a reducer, and the last job took 24 s.

**Change.** A result's index lists only its non-empty partitions. The shard skips a result that is empty for the reducer without
decoding it, and returns only that reducer's range of the others, in larger pages.

**Measured.** `BenchmarkScanResults`, one shard with 12,500 such outputs.

| Reducers | 1 | 16 | 256 |
| --- | --- | --- | --- |
| µs for each result and reducer | 5.5 to 6 | 0.67 | 0.27 |

On the same cluster, under another load, 256 reducers then took 8.7 s and 0.29 ms, against 4.2 s and 0.15 ms for one reducer.

**Not built.** A shuffle in which every output has lines for every reducer still costs inputs times reducers. A hidden stage
that merges each node's outputs would bound it by nodes times reducers, and cost every shuffle one more stage.

## Outputs that are too large to be inline

`cat` over 200,000 inputs of 0.6 to 1.2 KB, with about 11 lines each, into `wc -l`; 8 storage nodes and 16 shards on a heavily loaded machine. These are
CPU seconds of the reduce stage, one run each. 64 reducers read about 2 million ranges.

| | Metadata nodes | Storage nodes |
| --- | --- | --- |
| One reducer | 4.8 | 3.3 |
| 64 reducers | 75 | 27 |
| Lookups sorted by key | 69 | 26 |
| The blob in the result row, and a page's scan ended earlier | 37 | 22 |

Each reducer looked up the record of each output, 40% of the profile. Intermediate keys are hashes, so the seeker, which expects ascending keys, had fallen back to point reads.
I expected sorting to cure that. It did not: a page holds one key in twelve, so each seek still walks the memtable's skip list and misses the processor's cache. The sort stays for single reducers.

The row of a shuffle output now repeats its blob, about 55 bytes. The copies there can be stale, which was already possible between a scan and its reads: a failed read
follows the record. Other scans, such as that of `--reuse`, still ask the record.
