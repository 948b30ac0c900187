# A removed site's copies, and the survivor's space

## The problem (N369)

`site remove` did two things that are harmless in a test and not at 2 PB.

- It gave every object a second copy in the survivor. At the 55% fill of `docs/sizing.md` that needs 110%, so the writes
  that the command should resume got 503 again.
- Once an object had that copy, its copy in the removed site was surplus and was unlinked. A site that returned deleted 61,795 of
  its 62,112 intact copies within 8 s, and `site add` then needed three weeks of the link with one site.

## The removed site's copies

| Option | Result |
| --- | --- |
| Unlink them, let the nodes keep them, and link them again at `site add` | Rejected. An unlinked copy can never be referenced, which is the proof on which every deletion rests. Linking one again races with a deletion in flight, and nothing would delete the copies of deleted objects |
| Give the kept bytes a new ID with a hard link or a local rewrite | Rejected. It needs a search by label and a new state of "kept for adoption", and small copies would be written twice |
| Leave them linked, and count only the copies in data sites | Chosen |

So nothing new decides a deletion. A copy in the removed site goes when its object does, or when its node is drained or removed.
A node that returns with an old or empty disk reconciles as any other. The planner lost a case instead of gaining one: a removed site's
nodes are no longer "leaving". A record has three copies instead of two, and the deletion queue of the absent nodes holds only deleted objects instead of all.

The scan that ends `site add` only asked whether copies were present. The removal of the second copy verifies the kept ones, but an object
without a second copy had no such step, and its bytes may have lain on a stopped disk for months. So the site reads each copy once, after the cheap scan
of a shard has passed. That pass does not stop at damage, because it would then be repeated for each bad copy.

## The survivor's space

A second copy that the bucket does not ask for stops at 85% of a node's usable space, which is its stored and free bytes. The capacity was the first choice,
and would have made no second copies on a disk that other files fill. Placement alone cannot keep the limit: heartbeats lag by seconds, and repair moves
at least 64 MiB in each. So the request carries the free space to leave, and the store checks it together with the replications in progress.

A blob that does not fit costs no bandwidth and no error. Its shard's scan is repeated within 10 minutes, so new nodes or deletions resume the copying.
That scan also counts the blobs with one copy, and the leader's heartbeat carries the count, so `admin status` reads no record.

`--temporary` is the same rule with one more case: a copy in the removed site stands for the second one. New objects have none there, so they get two.

The number of copies was computed in the map, in placement and twice in the resolver. It is now only in `cluster/copies.go`.

## Measured

`INPUT_COUNT=20000 scripts/measure-operations ./mobula site` kills a site, removes it temporarily, overwrites 1% of the inputs and adds the site. Of 436 MB, the removal copied nothing beyond the new writes' second copies,
and the return 4.30 MB, or 0.99%; with 3,000 inputs, 0.96%. The return also reads every kept copy once, locally.

## The plan of a return

It was wrong in both directions. It counted garbage as copies, and so announced 7 copies for 30. And until the shards had counted their single copies, it took every stored copy for an object, which can double the figure.
It now subtracts the deletion queues (209 announced for 200), and says "at most" in the second case. The buckets' counters were no alternative for the count, since they include inline objects.

## Dry runs and shells during the outage

Both failed after 36 s, because their snapshot waited for both sites. Reading without a snapshot would have been a second implementation of globs, sidecars and tables.
Only the request itself reads such a snapshot, so its entries now need a majority, like a read; if a forced recovery loses the pins, the request fails. A dry run keeps its table in memory.
A shell's local asset is an upload, and still needs both sites.
