# Small blobs: segments and the index

A storage node holds a million or more copies, must idle under 100 MB, restart in seconds, and delete as fast as it
writes. A file per copy was ruled out by an earlier measurement: group commit to a segment had 9 to 29 times its rate.

All figures are from a 32-vCPU KVM guest with one virtual disk (ext4), while other work kept the load average between
150 and 240. Trust the ratios more than the absolute values.

## The index

One million keys (16 shards, 64 writers, ascending sequences), each with 12 bytes of location; one run:

| Structure | Heap per copy | Time to insert all | Ordered listing |
| --- | --- | --- | --- |
| Go map | 100 B | 0.39 s | no |
| B-tree (`btreemap`, degree 32) | 64 B | 0.44 s | yes |
| **Sorted pages of at most 128 entries, grown by 16** | **36 B** | 0.60 s | yes |

Each writer's sequences ascend, so a split B-tree node stays half empty. Pages are reallocated near their length,
which costs insertion time and saves 28 MB per million. Go's heap may grow to twice the live size between
collections, so only the pages fit the 100 MB budget. They hold no pointers for the collector to scan.

Pebble was considered and not measured. Its memory would not grow with the copy count, but each read would pay a
lookup of 7 to 9 µs, each write and delete would feed a second log-structured store, and the index could not be
treated as a cache of the segments without more code. It becomes the better choice at tens of millions of copies per node.

## Persistence of the index and of deletions

Records describe themselves, so an index file is only a cache: a table written when the segment is sealed, followed by
frames of deleted offsets, appended once a second without fsync. A lost frame restores a copy, which is an orphan.

Tombstones in the segments were rejected by reasoning: a tombstone must outlive every older segment that holds its key,
so compaction has to carry tombstones forward, and deleting everything would not return all space. A deletion that names
an offset in one segment is removed with that segment, and cannot affect a later write of the same ID.

Three details came from thinking through damage:

- Header CRCs are seeded with a random salt from the file name. Otherwise a scan that resumes after a damaged header
  would accept records inside a user's data, for example an uploaded backup of a segment.
- The format version is in a file name. In a file's content, a flipped bit could not be told from a newer version, and
  the store must open in one case and refuse in the other.
- Of two records with one ID, recovery keeps the **older** if it is intact. The newer may come from a compaction whose
  fsync failed, and exist only in the page cache.

## Results

`go test -run xxx -bench '4K|Million' ./internal/blob`; puts include RPC over loopback TLS.

| Measure | Runs |
| --- | --- |
| 4 KB puts per second, 1 writer | 723, 791, 1,015 |
| 64 writers | 14,500, 22,000, 24,500 |
| 512 writers | 70,000, 79,400, 80,100 |
| OpenStore with a million copies, warm page cache | 0.74 s, 0.50 s |
| Heap per copy after OpenStore | 36 B, 37 B |
| Deletes per second, 90% of a million 64-byte copies, compaction included | 288,000, 304,000 |

A bare segment without RPC had measured 2,520, 35,100 and 70,300 on a quieter machine. Overwriting recycled segments
was 2 to 3 times faster in that test. It is not implemented: it keeps deleted space allocated, and 512 writers already
reach five times the required rate.

## Do the crash tests detect anything?

Six deliberate faults were tried. The tests fail without the segment's fdatasync, without either directory fsync of a
new file, without the fsync of a consolidation's output, and when a segment stays active after a failed fsync. They
**pass** without the directory fsync that precedes the removal of a consolidated copy's parts: the in-memory file system
never persists an unsynced removal, so that ordering rests on review alone.

## A disk that other files have filled

Compaction wrote a segment's live records before it removed the segment, so once another file had taken the reserve, deleting
60% of the small objects freed nothing. A ballast of a whole segment would cost 36 MiB on every node of a local cluster. Punching
holes alone needs no space, but frees nothing while records smaller than a block alternate between live and deleted. So the store does
both: when a relocation fails for lack of space, it removes a ballast of 4 MiB and deallocates the segment's dead blocks, which include
those of the records relocated so far. Each round then frees more than it has written. A reader that loses the race reads again from the new location.

## Deletions after a power loss

A deletion is not synced. On real processes, 20 of 100 objects were deleted, all nodes were killed, and the index files were emptied, as a power loss can leave them.
No key came back, and the other 80 were intact. The 40 copies returned without a record: they were kept, `admin salvage` put them in `lost+found`, and `admin gc --delete-kept` deleted them.
A copy is deleted only once its shard can never reference it, so its return changes no decision.
