# What Pebble and the kernel promise

Three places relied on more than Pebble's source or Linux gives.

## A table's footer (N368)

One flipped bit in the footer of a metadata table kept the node from starting, three times out of three. Pebble's table
version 4 has no footer checksum. The bit turned the version into 5, which is columnar, and `sstable.NewReader` then
panics because the table names no key schema.

| Option | Result |
| --- | --- |
| `FormatTableFormatV6`, whose footer has a CRC | Chosen for new tables. Pebble couples it to columnar blocks: with those disabled it writes version 4 again |
| Rewrite the old tables at the upgrade | Rejected. It is 36 GB for each host before it serves, and `Compact` may move a table without rewriting it |
| Recover from the panic | Rejected. It happens inside the file cache, also in compactions, and leaves the cache entry unfinished |
| Check the version when a table is opened | Chosen for old tables. No release has written version 5, so that value is damage |

The test flips each bit of the footer in both versions. In version 4 every other flip is either harmless padding or
reported as corruption through the blocks that it names. Snapshots and restores write rows into a database with the same options.

The cost, from `BenchmarkApplyChurn` with 100,000 operations, alternately on four cores of a loaded machine:

| | CPU µs for each PUT | Table bytes for each PUT |
| --- | --- | --- |
| Version 4 | 57.7, 59.2 | 368 |
| Version 6 | 62.8, 62.6 | 404 |

Reads gain. In a compacted database of 300,000 rows of 160 bytes, a scan took 121 and 130 ns a row instead of 176, and a lookup 3.9 and 5.9 µs instead of 5.6 and 7.0.

## A marker before its manifest (N450)

The new format added marker files to the first open, which shifted the random draws of a power-loss test, and that test failed:
`MANIFEST-000006` did not exist. The first guess was a fault of the format's upgrade, but a test of the upgrade alone passed.
The cause is older: Pebble creates a manifest and the marker that names it, removes the old marker, and syncs the directory once.
That is safe only if the file system keeps the order of a directory's changes, which ext4 and XFS do and POSIX does not promise.
The replica would have been rebuilt from a peer. The database's file system now syncs the directory before it creates or removes
a marker: two more syncs for each new manifest or format.

## A sync after a failed sync (N367)

After a failed fsync Linux keeps the pages readable and marks them clean. The appender knew that, and never synced such a segment again.
But if the process died before it had truncated the segment, the next start read the records from the page cache, synced nothing,
and indexed them. A probe or a repair then counted a copy that a power loss would remove.

Recovery now writes the last 6 MiB of a segment without a table again, which bounds one batch, and syncs that. The Raft log writes
a new file instead; a store must also start on a full disk, so it writes in place. If the write fails, the records of that range are
marked corrupt and repaired. Before, a failed sync hid the whole segment. The cost is one write of at most 6 MiB after a crash.

The other syncs were read for the same fault, and have none:

| Place | Why |
| --- | --- |
| Large copies, index files, `durable.ReplaceFile` | A new file is synced before it gets its name, and removed after an error |
| Assemblies | Each part has its own descriptors, which see every error since they were opened, and an error closes the assembly |
| Marks | Each save writes the whole state again |
| The audit log | It continues in a new file |
| Pebble | A table is named only after its sync. A failed sync of the manifest is fatal, and the next flush starts a new one |
