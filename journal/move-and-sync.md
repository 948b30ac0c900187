# mv and sync

Both delete, so each decision is about when a deletion is safe.

**The condition of a move.** `If-Match` with the source's ETag is the obvious one, and it loses data: two opposite moves of equal objects both copy, both match, and both delete.
The deletion therefore names the source's version, which costs one more request for each object. `TestOppositeMovesOfEqualObjectsLoseNothing` forces that order.

**The comparison of a sync.** `cp --skip-identical` sends a request for each file. `sync` lists the destination once, and compares the ETag with the file's MD5.
Above 1 MiB, or for a multipart ETag, it asks for the CRC instead. Times are never compared. The two changes were not timed apart.

| 100,000 unchanged files of 4 KB, alternating on a local cluster of 32 cores | Seconds |
| --- | --- |
| `mobula sync` | 0.92, 1.09, 3.06 |
| `rclone sync --checksum` | 3.63, 3.51, 3.00 |

The cause of the slow third run is unknown.

**An empty source** counts as missing, because an unmounted directory looks the same. `--delete` then fails, and `rm -r` empties a prefix instead.
