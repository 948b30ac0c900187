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

## Sorting 2 GB

`scripts/bench-sort` sorts 64 inputs of 32 MB with `--map cat --reduce sort --reducers 16`, and compares every line with GNU sort over local files. Both sites and the link share the four cores and one disk.
On a quiet guest the job took 20.4 s against 13.8 s, with the cores full. The storage nodes had 41 CPU seconds, `sort` 24, and the link and the idle roles 12.

**Roofline.** The job writes 8 GB durably, since the partitions and the outputs each go to both sites, and reads 4.7 GB back. That costs the nodes and the link about 25 CPU seconds: TLS, MD5, checksums and copies. 0.7 of GNU sort would be 39 in all.

| Change | CPU seconds that it saves, from profiles |
| --- | --- |
| The node sleeps after a small transfer through a task's pipe | 1.9 in `sort`'s calls and 1.9 in the node's reads and wake-ups, for 0.77 GB on a loaded machine |
| The runner sorts | `sort` and the runners 25.6 before, the runners 9.4 after. That includes the pipe's share |
| `TextDetector` only for an output without a last newline | 0.6 |

With these and cheaper chunks in the blob store, the job took 15.0 s against 14.6 s. The storage nodes had 32 CPU seconds.
Later runs on another guest took 15.4 and 14.8 s against 16.9 and 16.7. Their first took 17.2 against 33.5, and reached a timeout before its lines were compared. On 32 cores one run took 8.9 s against 15.2, where the first build had taken 18.9 against 11.0.

### The pipe

stdio writes 4 KiB at a time, and each write woke the node. A sleeping goroutine does not prevent that, because the runtime's poller is edge-triggered and wakes its thread for every event. So the pipe is known only to an epoll instance of its own, armed for one event. A sleep takes a millisecond, so a pipe of 512 KiB limits such a program to about 450 MB/s. Larger transfers never sleep.

### The sort

For a pipe GNU sort takes a buffer of a few MB, spills the rest in writes of 4 KiB, and merges in two passes. I expected `-S` to cure that. For 128 MB it did not: 1.68 CPU seconds by default, 1.55 with 256 MB and 1.49 with 32 MB, since its comparisons miss the cache.

| Option | |
| --- | --- |
| Sort in the map tasks, and merge in the reducers | Changes the promised order of a reducer's stdin, and knows no keys (reasoned) |
| All of the input in the runner's memory | Could exceed a limit that the program keeps, and cannot hand its input back (reasoned) |
| **Runs of 16 MiB, one file in `/tmp`, one merge** | Chosen. It uses the disk as the program does |

Each line gets a prefix that encodes its keys in bytewise order, so one radix sort serves all options, and long equal prefixes cost no comparisons. The file holds only the lines, so it is no larger than the program's files.
Copying the sorted lines was a fifth of the time. Loading 16 records ahead lets their cache misses overlap, and brought it to an eighth.

The merge holds a line of each run, so 1.35 GB of lines of 900 KB exceeded a memory limit that GNU sort keeps. The stream now declines once the runs' largest records reach 8 MiB together.

The suspended program cannot run after all, since its input is gone. If its output loses its reader, it is sent SIGPIPE, and one that ignores or blocks that signal is not suspended.

### What remains

The intermediate copy in the other site is about a quarter of the job's CPU time and of its writes (estimated from the profile). Dropping it needs a scheduler that can run a finished stage's tasks again, and was not built.
