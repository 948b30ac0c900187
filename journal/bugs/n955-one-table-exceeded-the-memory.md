# N955: one table could exceed a scheduler's or a gateway's memory

**Found by** a model developer, as the rest of [N833](n833-tables-exhausted-schedulers.md).

**Symptom.** A job with `--each`, or with prefixes or globs in a sheet, held all its inputs' keys, whatever the budget. So did a gateway for a dry run, `job cat --follow` or a check of rights, without any reservation.

**Cause.** A row's number is its key's rank, so the keys were sorted in a slice.

**Fix.** An external merge sort. Runs of 32 MiB go to an unlinked file in the node's data directory, in compressed blocks of about 8 KiB with a checksum. Only a separator for each block stays in memory.
The index of a sheet's globs is in the same list, as sections with a numeric prefix. A gateway reserves the run, and a dry run's list of missing objects.
A listing fails at once beyond 100 million tasks or 16 GiB of keys, and when the disk has less than 256 MiB left. One with a file is charged as a full run, so the scheduler's budget also bounds the number of files.

| Option | Objection |
| --- | --- |
| A limit on the slice | 384 MiB are 4 million usual keys |
| Compressed blocks in memory | Keys with UUIDs hardly compress, so the limit would still be 10 to 20 million |
| Merge the shards' scans, which are sorted | No access by row or by prefix, and a stream for each shard would need the whole merge |

**Cost.** None below 32 MiB. 10 million shuffled keys of 52 bytes, which count 801 MiB, took 28 s of CPU time on a busy machine, a peak of 142 MiB of memory, and files of 64 and 50 MiB.
On real processes, a dry run, a job with `--each` and a sheet of 40 globs gave the right results over 100,000 keys of 900 bytes.

**N1091, the same for `--reuse` and `job retry`.** A model tester saw one reuse of 4 million results hold 1.7 GB. Those results now lie in the same kind of list, which moves to a file beyond 512 MiB, about a million results.
A lookup took 5 µs of CPU time in memory, and 67 µs in a file, on a machine at a load average of 350. Blocks of 64 results took 89 µs. That cost is why the limit in memory is not lower.
On real processes, 200,000 results with 4 KB of stderr each moved to a file of 23 MiB. The repetition reused exactly the 199,600 whose input was unchanged, with the right outputs, in 26 s. Its scheduler's peak was 1.5 GB.

**Tests.** `TestReusableResultsBeyondTheirMemoryAreFoundInAFile`, `TestLargeKeyListStaysOutOfMemory`, `TestKeyListEqualsASortedSlice` and `TestGlobsWithOnePrefixTestOnlyTheirCandidates`.
