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

Salvage makes objects of the copies that the restored records do not reference, and needs their names.

| Option | Outcome |
| --- | --- |
| Join copies with the gateways' audit logs by size and checksum | Built first (af055a6 still has it), at no cost to storage nodes. It had no names for jobs' outputs, parts and empty objects, lost all names of a gateway with its disk, and scanned every log once for each 2,048 copies. |
| A label with each copy | Built. Bucket name, key, version, time, and a part's upload and number, which the store treats as opaque bytes. |

- **A small copy's label lies in its record**, under the header's CRC. Its length takes the 11 spare bits of the size field and of the index entry, so records of version 1 are
  records without a label, and the index stays at 32 bytes for each copy. Encoding it is 0.27% of a gateway's CPU profile at 1,500 writes a second (5 of 1,867 samples), and it adds about 30 bytes and the names to a record.
- **A large copy's label is a file of its own.** In the CRC file it would be free, but CopyObject hard-links that file, and an extended attribute is shared in the same way.
  It is synced together with the directory. Storing 2 MiB took 4.3, 3.6 and 4.5 ms before, and 4.4, 5.1 and 4.8 ms after (150 copies in sequence, alternating, on a disk that other work shared).
- **Repair takes the label from its source**, in the reply to the first read. Taking it from the record would need the bucket's name and the key at five call sites, one of which has only a staged write.
- The crash test found that a repeated write of a large copy could replace a labelled copy with one whose label was not synced yet. Recovery now moves the older label over.

The first version skipped a copy if the restored record had its checksum. That was wrong for an object whose two copies had both moved since the backup: the record
named deleted copies, salvage skipped the only real ones, and `gc --delete-kept` would have removed them. A copy is now skipped only if a node confirms one that the record names.

Salvage copies bytes instead of linking the kept copies, because the restored shard has already decided, or will decide, that their write IDs can never be referenced.
All objects go to one bucket of an administrator. A prefix in each original bucket would be easier for owners, but a restore undoes revocations, so
revoked readers would see the newer objects, and jobs over a whole bucket would take them as inputs.

## A full shard

`go test ./test/scale -run - -bench Backup -records 19000000 -cache-bytes 195000000`: five replicas in one process, 20 ms apart, on tmpfs, on a machine with 24 cores and a load average of 100 to 220. The times are upper bounds, and the backup's effect on the p99 cannot be told from that load.

| | First run | With the first fix | With both |
| --- | --- | --- | --- |
| Backup, 2.2 GB | 10 min 40 s | 4 min 6 s | 6 min 21 s |
| PUT p50 / p99 at 1,000 a second, before and during it, ms | 202 / 676 and 99 / 4,249 | 31 / 83 and 29 / 263 | 31 / 175 and 36 / 799 |
| Peak live heap of all nodes, before and during it, MB | 254 and 340 | 234 and 300 | 233 and 316 |
| Restore, until reads succeed | A tenth in 9 min; stopped | 3 min 33 s | 3 min 44 s |
| Then, until writes succeed | | 9 min 15 s | 3 min 39 s |

It found two faults that small tests could not show.

- **Each chunk of a restore waited 1 s** for a recent cluster map, which a lost control group cannot give. A shard has 4,500 chunks. They now skip that wait.
- **Three replicas fetched the restored shard twice.** Each new replica's snapshot has its own index. The first to finish became the leader, by preference, and its log began after the others' snapshots.
  A suitable leader now keeps its role while a live replica needs a snapshot. In the last run the replica with the highest index again finished first, and each fetched once.

Chunks travel one at a time for each group, so a round trip and the JSON coding bound both directions. Groups run in parallel, and that was not measured at this size.

## Bytes

This design retained none. [complete-backups.md](complete-backups.md) adds that.
