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
