# Reserving the keys of named files

[Version 3](named-files.md) committed a result and then copied its files to their keys. Five faults came from that order:

| Fault | Cause |
| --- | --- |
| N360: a job over its quota never ended, could not be cancelled, and later replaced 152 objects that were written after the cancel | The results of a batch each waited for the quota that the others held, and the batch waited for all of them |
| N361: a job never ended on a half-full node | The copy is a hard link, which is charged in full, and a lack of space is transient |
| K18: a job pinned a BAM without its index, or with another attempt's | The copies are separate writes, and a barrier can fall between them |
| A committed result changed to `OutputConflict` | A client could write a key between the check and the copy |
| A file cost five writes | Stage, claim, copy, delete the staged object, delete the claim |

## Options

| Option | Objection |
| --- | --- |
| Patch each: a timeout for the quota, no charge for the link, a check of provenance for sidecars | A step after the commit that can fail still needs a withdrawal. An uncharged link brings back [N24](bugs/n24-copies-exceeded-capacity.md), since repair writes each copy in full. Provenance cannot tell a stale index from a sidecar that another job made of the same input. |
| Reservation rows that own the blob | Repair, collection, fsck, drains and backups each gain a kind of record. That was the reason to reject reservations in version 3. |
| The node keeps a ticket for each file, as for stdout | The cheapest, and it would collect a crashed node's files; [built later](#files-in-batches) for ordinary tasks. But a piece's files are on another node, a reused file is a copy, and each ticket's progress report lists all open ones, which is quadratic in 10,000 files. |
| **A reservation is only a lock, and the link renames a hidden object** | Chosen. |

A blob's ID names its shard, so a record can be renamed only within one. The node therefore draws random names for the staged object until one hashes to the shard of the file's key:
as many draws as there are shards, on average. The staged object stays an ordinary record, and nothing in maintenance changed. Three details were not obvious:

- Its copies get the label and the number of the final key. Salvage would otherwise skip published files as intermediate data, and a bucket with two copies in each site would get one.
  A file that has too few copies at its reservation runs again.
- It is not written by parallel commit, because a pending record cannot be renamed.
- The staging bucket has the lowest ID, so a scan of all blobs that is under way meets a renamed record at least once.

## Writes of a reserved key

I first wanted to let an unconditional write pass, and to drop the file as if it had been overwritten at once. That is linearizable, but in a versioned bucket a listed file would have
no version, and conditional writes need the lock anyway. So the shard leaves every write of a reserved key undecided, and the client sends it again. The cost is a lookup in a map that is usually empty.
If the scheduler dies, those keys wait for its successor. The same lock gives the rule for a cancel: the scheduler reads the job's record after the reservation, so a write that follows a cancel
either meets the lock, or the result is never committed.

## Snapshots

A hold is granted only when it covers no reserved key, and no key under a hold is reserved. A task links its first file only after all are reserved, so at the barrier's instant it has linked all covered files or none.

- If reservations simply waited for holds, a task with one key in each of two shards would deadlock with a barrier that holds the other shard. So a refused task releases its keys and tries again.
- Overlapping submissions could then starve a job. After 1 s of refusals one batch waits as a deferred mutation, behind which new holds queue. The deadlock is possible then, and the hold's expiry ends it.
- A wrong guess: an old reservation could make a hold lapse. A barrier that gets all grants within half of their term returns without a second phase, so a granted hold must never end early.

Within a job a map still orders the tasks. Without it, a thousand tasks that write the same two names would keep taking one each. A task that finds a key locked reads that key,
so that they all fail as soon as one has written it, instead of one in each round.

## Backups

A backup is one instant of all shards, but no barrier, so it could fall between two links of a task (N411). The restore drops the reservations, and a later job read a new file with an old index.
Linking the rest at the restore is no remedy, because no backup retains staged objects, and the restore would have to find each result. So a shard refuses reservations from the beginning of a backup until it learns the snapshot's index,
and the gateway waits until none is left. If that gateway dies, the first reservation after a minute of the shard's time releases the backup, which can then no longer finish.

## A restore of only some shards

Such a restore can return an index to its earlier version and keep the new BAM, and a later job read both without an error (N540). The restore cannot undo the others: their earlier versions are gone.

| Option | Objection |
| --- | --- |
| Fail whenever an input and its sidecar have different provenance | An index that a second job or a client made is the common case. |
| The same, but only after a restore | It would fail all those pairs for good. |
| Ask the publishing job's results | The restore may have lost them too, and `job rm` deletes them. |
| **Each record has a hash of its attempt, and of the keys of its task's other files** | Chosen. It needs no request, and also covers the deletion of a version. |

Two files that name each other and have different attempts prove the fault without a clock. If only one names the other, the other may be a later upload, which the modification times decide.
A list of all names would be quadratic in 10,000 files, so a record has the 32 nearest, and a task with more adds a hash of its input and phase. A single file costs nothing, and a pair 22 bytes each. Files that version 3 published have no such list.

## A scheduler that outlives a restore

After that fix, 2 of 4 restores under a publishing job still left `succeeded` rows without their files (N480). The restore only set the job's cancellation, which a scheduler reads between the reservation and the commit.
A batch that had passed that check before the restore was resent after it, the restored shard had the job open and took it, and the link found no reservation. For the same reason a retry could still delete the files that it replaces.

| Option | Objection |
| --- | --- |
| Read the record again before each resend | The restore can still fall between the read and the commit. |
| Close each job, or raise its epoch | A shard keeps a state for every job that it has ever seen, so the entry would be unbounded. The backup has no state for a later job. |
| Close the jobs of the released pins | A retry has no pin of its own. |
| **Count the restores, and store the count when a job is first opened** | Chosen. It adds one increment to the entry, and an absent state has count 0. |

A shard rejects the results, reservations and conditional writes of a job with a lower count, and so nothing is left to link. It accepts the fence of a successor. The scheduler scans at once, and its next run fails the job with an error that names the restore.
With the fix, 0 of 4 such restores left such a row, and each job ended within about 2 s. The cost is that the `Cancelled` rows are rejected too, so a running job nearly always ends as `failed`, where it sometimes ended as `cancelled` with a row for each input.

## Jobs that run across the upgrade

A result of version 3 has no reservation, and its staged objects lie in any shard, so a successor copies those that remain, once. If one conflicts or has no room, or the job has been cancelled,
the job fails with an error that names the key, and the row stays as it is.

## Cost

A file costs one write and its share of two batches. These runs alternate on a local cluster with four storage nodes, all on four cores of a loaded machine.
The figures are seconds, and in brackets the CPU seconds of the nodes' own processes.

| Job | Version 3 | Reservations |
| --- | --- | --- |
| 2,000 tasks, 20 KB on stdout | 4.1 (5.2), 4.5 (6.0), 4.3 (5.6), 5.2 (6.9) | 4.4 (5.3), 4.8 (6.0), 5.2 (6.6), 5.3 (7.1) |
| The same bytes as one published file each | 9.5 (21.8), 11.2 (26.6), 12.6 (31.3), 12.2 (30.0) | 8.5 (16.4), 9.2 (17.9), 9.9 (19.2), 7.7 (14.8) |
| One task with 5,000 files | 7.6 (18.6), 8.0 (20.6) | 6.1 (11.9), 5.5 (11.2) |

The second column also has the other changes of version 4, and precedes the batches below.

For a minute, two loops of jobs overwrote 200 pairs of files, while one loop of jobs compared each pair and three loops of dry runs pinned the prefix:

| | Torn pairs | Publishing jobs | Dry run, median and maximum |
| --- | --- | --- | --- |
| Version 3 | 28 in 33 jobs | 13 | 209 and 425 ms |
| Reservations | 0 in 33 | 17 | 234 and 452 ms |
| The same, with the schedulers killed in turn | 0 in 28 | 15 | 223 and 1,603 ms |

A link tests each queued hold against the shard's reservations. Both are bounded, but their product is 2^25, which I have not timed.

## Files in batches

With one file of 4 KB for each task, a job still took three to seven times as long as with the same bytes on stdout. The floor is one more row than stdout's three,
because the task's empty stdout has a record too, and two more commits of latency for the whole job.

| Cause | Change |
| --- | --- |
| A task with a file was void in its batch, and ran again alone | Up to 256 KiB of files travel in the runner's reply |
| Creating, walking, linking and deleting the file took about 80 system calls | A redirection stays in memory until a process starts or a path is opened |
| A redirection needed the interpreter, and on a large input lost the streaming decoder | A plain pipeline may redirect to a file in the output directory. `basename`, and a last `head` that leaves its input unread, need no process |
| Each file was a commit of its node | The ticket travels with the result |
| The scheduler looked each key up | It assumes a free key, and looks only after a refusal. The shard refuses a key that the job has written |
| A batch of results spreads its files over all shards, so 128 shards would get one file in each entry | Concurrent batches share rounds, three at a time. Not measured with more than four shards |
| Eleven rows on five replicas | Four, and two for each entry |

The first design (b640b267) let the reservation write the staged object, so nothing else changed. Its profile showed the metadata nodes in Pebble's skip list and flushes:
550 µs of CPU for a task against 148 for stdout, on a loaded machine. The rows were the staged record and its deletion, two copy rows written twice, the lock and its deletion, the publication, the record, and the empty stdout.

The second (cdbfaa41) writes no staged object. The objection to reservations that own blobs was a new kind of record for all of maintenance. But the node keeps the ticket open until the link,
and maintenance already leaves a write in progress alone. Only three entries end that protection: a report that closes the ticket, the writer's expiry, and a placement fence. Each first stages the file, and each has a mutant.
One row holds all locks of an entry, and the job's state holds the sum of the linked files. So a repeated link can no longer prove that it has happened; it fails only after a restore, and the job's end compares the sum.

A progress report is sent once for each writer and entry, so 10,000 files are not quadratic. Pieces, reused files and hidden files are still staged by their node.

Two wrong guesses, which the fault tests found at once: I took a writer's ID to differ between shards. So one shard's report could reach another, where it would have closed open tickets, and two files of a task could get one ID.

`mobula bench job --command files --costs`, beside 1,500 writes a second on 32 idle cores, three alternating runs. The earlier commit ran 30,000 inputs and the later 200,000, so fixed costs flatter the earlier ratio.
The later one also has other changes of version 4, and I did not time these changes one by one.

| | Before (cd8349f4) | After (7206f69b) |
| --- | --- | --- |
| Files, s | 4.3, 5.2, 7.4 | 7.9, 6.2, 6.0 |
| Stdout, s | 1.6, 1.7, 2.0 | 4.8, 11.0, 4.5 |
| Ratio | 2.7, 3.2, 3.7 | 1.65, 0.57, 1.35 |
| Tasks with a file, a second | 4,100 to 7,000 | 25,400 to 33,100 |
| µs for a task with a file: metadata; storage; sandbox; scheduler (medians) | 844; 1,145; 1,682; 88 | 236; 270; 108; 52 |
| The same for stdout | 238; 340; 421; 22 | 202; 224; 94; 20 |

I do not know why one run with stdout took 11 s. On four cores (`scripts/bench-outputs`), 2,000 tasks with three files took 1.8, 3.9 and 3.0 s before, and 0.66, 0.79 and 0.88 s after.
200 tasks with a file of 4 MiB took 2.8 to 3.1 s before and 2.8 to 2.9 s after, which is what stdout takes.

[result-cost.md](result-cost.md) continues on 476 nodes.
