# The audit log

## Problem

Nobody could find who had deleted or replaced an object. `--access-log` is off by default, omits the keys of DeleteObjects, and is spread over the gateways' logs.
The write path has no room for another row, call or sync.

## Options

All reasoned; the last was built.

| Option | Cost to a write | Weakness |
| --- | --- | --- |
| A row in the shard for each delete and overwrite | A row on five replicas, its compaction and its expiry | Exact and replicated, but it adds to the work that limits writes, and a mutation does not carry its user. |
| The shard tells the gateway that a write replaced a version | A value in the reply, and a lookup for staged writes, which are confirmed before they execute | Saves only log space. |
| Batches of records as objects in a system bucket | One write each second for each gateway | Replicated, but the log stops when the cluster does, and needs expiry and a hidden bucket. |
| A file on each gateway | A copy into a buffer | A gateway's lost disk takes its records with it. |

The gateway does not know whether a PUT replaced anything, so it records every write. That also shows who wrote the replaced version. At 10,000 writes a second one shared
capacity would then push deletions out within a few hours, so writes and other changes have half of it each.

A lookup scans the compressed files of all gateways. An index would cost every write for the sake of a rare command.
A gateway that does not answer makes the command fail after it has printed the rest, so an incomplete answer never looks complete.

## Cost

`go test -bench Append ./internal/gateway/audit` on four reserved cores: 470 to 640 ns and 25.8 bytes of disk for a record, including compression and the write, with no allocation.

`mobula bench write --size 4096 --rate 2000 --duration 5s --costs`, with the whole cluster on those four cores, alternating with the commit before:

| For each write | Before | With the log |
| --- | --- | --- |
| Gateway CPU, µs | 386, 375, 361 | 374, 368, 371 |
| Database rows | 24.0, 23.8, 23.9 | 24.1, 24.0, 23.7 |
| p99, ms | 331, 251, 87 | 162, 144, 120 |

The cost is below the spread of the runs. The latencies say nothing: the disk was shared with other work. A file is synced only when it is closed, once in 650,000 records. A lookup over a full log was not timed.

The records no longer hold a size and a checksum, which only [salvage](backup.md#salvage) needed. The benchmark then takes 360 to 440 ns and 14.3 bytes.
With `bench write --size 4096 --rate 1500 --duration 30s --delete-after 3s` on the four reserved cores, the log was 17 of the 1,867 samples in the four gateways' CPU profiles, 0.9%.
Twelve of them were the flush, which at this rate compresses only about 100 records at a time; one was the keys of DeleteObjects. A write took 28 bytes of disk, and the 532 calls of DeleteObjects 0.4 MB in all.
