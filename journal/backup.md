# Backups of the metadata

## Problem

Without its metadata, intact copies are unreachable, and outputs of up to 256 bytes exist nowhere else. Marks made the loss of a group's disks stop the cluster,
but the only ways on were a file-level copy of stopped nodes, or continuing empty.

## One instant over all groups

Snapshots that are taken one after another can hold a manifest and lack the file that was confirmed before it, or hold objects of a bucket that the map lacks.

| Option | Outcome |
| --- | --- |
| Independent snapshots | Not one instant. Rejected by reasoning. |
| The jobs' barrier with a selector for each bucket | It holds object writes only: not uploads, tags, keys that end in `/`, job rows or the control group. Its pins would be restored too, and it is limited to 10,000 selectors. |
| A marker entry in each log | Markers commit at different times, so writes between them have the same fault. It also needs a new entry kind in the stored format. |
| Pause each leader's appends, snapshot, then verify | Built. It knows nothing of the state machines, and writes nothing to any log. |

Safety does not rest on the pause or on a clock. The second round starts after all snapshots exist, and shows with a ReadIndex that no group has committed anything since its own.
An election, a membership change or a slow host fails the attempt, and the next pauses twice as long, from 0.5 to 4 s.

The pause holds the leader's `appendQueue` rather than refusing proposals. A refused forwarded proposal is resent only after a probe, which would add 300 ms or more to each delayed write.

## Evidence

`mobula bench write --size 4096 --rate 500 --duration 5s --no-retries` on a local cluster of four shards, on four reserved cores, with 20 ms between the sites, three runs each:

| | Longest stall, ms | p99, ms | Errors |
| --- | --- | --- | --- |
| No backup | 53, 37, 34 | 28, 29, 26 | 0 |
| Three backups during the run | 88, 93, 95 | 67, 70, 69 | 0 |

The test writes chains of keys during the backup, each key after its predecessor's confirmation, and requires a prefix of each after the restore.
With the pause and the second round disabled, and the snapshots 100 ms apart, it failed at once: a chain had key 14 and lacked key 13.

## Transfer

Chunks are read by start key from a Pebble snapshot, so a read can be repeated, through any gateway. The replicas' own snapshot transfer was not reused: it is a queue, and a lost reply aborts it.
Chunks travel as JSON, which costs a third more bytes after compression and gives them the API's signatures, limits and retries. The files go to the administrator's machine,
because a backup on a node of the cluster shares its fate.

## Restore

A restore from a backup is the existing forced recovery with another database. The node builds it beside the group's directory, rewrites its applied state to the first entry of a new epoch
with itself as the only voter, and restarts on it. Marks, kept copies and the jump of IDs then work as for any restore.

- **Only stopped groups change.** Rolling back 16 intact shards for the sake of one would undo confirmed writes. `--accept-data-loss` does that on request, for an operator who has continued empty by mistake.
- **A newer replica wins over the backup**, by index within an epoch. Terms would be wrong: a group that was rolled back can have elected higher ones.
- **The plan waits for the replicas' verdict.** Just after a start, some groups know of their loss and others do not yet, and a plan made then would restore a part.

## Salvage

The plan was a header in each copy with its bucket and key. It was not built. It changes three stored layouts (segment records, block files and manifests), and must pass through uploads,
repair, composition and compaction, all on the write path. The audit log already has each write's key, size and CRC-64, and a copy knows the last two, also after a repair has changed its ID.
So salvage joins the two, at no further cost to a write. What headers would add: names for jobs' outputs, and names that survive the loss of a gateway's disk.

Salvage copies bytes instead of linking the kept copies, because the restored shard has already decided, or will decide, that their write IDs can never be referenced.
All objects go to one bucket that the operator names: the original bucket may be gone, or its name may now belong to another user.

## Not covered

A backup does not retain bytes. A copy that was deleted or moved after it is not where its record says, and fsck reports it. The time of a backup and restore of a full shard was not measured.
