# Named files: fewer waits, and records behind the link

**Problem.** 200,000 tasks with one file of 4 KB each took 3.4 s on 476 storage nodes, and the aim is 1 s. [Earlier work](result-cost.md) had blamed the metadata hosts' CPU time and its charge, and so did I.
But `TestLargeJob` with neither limit, and with commits of 55 ms as beside real writes, still took 1.85 and 2.17 s, against 0.49 s without files. All tasks had ended after 0.28 s.

That rig is the scenario `idle-files` with `metadataCoreCount` 64 and `siteDelay` 22 ms, at 16 shards.

## The waits

A batch of results reserves, reads the job's record, commits and links. Each shard has 12 batches in flight, which is 49,000 tasks in all, so the job's rate is that number over a batch's whole time.

| Cause | Change | Simulated ms on 100 nodes; each row includes those above |
| --- | --- | --- |
| | Before | 1,666 |
| A round waited for a slot, of which links had one, and then sent a shard eight entries at a time | A round that fills one entry for each shard starts at once. Another waits 10 ms for the batches that left with it. Links have two slots | 1,545 |
| A batch held its place among the 12 while it linked. Every read of a shard waited for its unapplied reservations and links, and the read of the record for the job's results too | A batch leaves the window at its commit. A reservation names no key, a link the common prefix of its keys, and results only the job's counts | 1,282 |
| A shard admits 1,536 credits at once, and a file was charged one | Half a credit, which is about what it now costs | 1,140, 1,126, 1,121 |

Rows with one figure are single runs. On 476 nodes the last row took 1,122 and 1,114 ms. The narrower keys also spare users' GETs a wait during any job with files, which I did not time.

A window of 20 batches gave 1,235 ms in place of the third row. I did not take it: where credit is the limit, keys would stay reserved for longer, and writes and snapshots wait for those.

## The work of a replica

| Design | Result |
| --- | --- |
| **The link only marks the reservation, and the rows follow** | Chosen. See below |
| Two entries instead of three (fa2e8e33, removed in 5a5db890) | The experiment links in the entry that reserves, which shows a file before its result and so only bounds the gain: 1,055, 1,055 and 1,053 ms, or 7%. The link is outside the window by now, and cheap |
| Deciding a task in the shard of its file | Not built, since that bound holds for it. The record of its stdout lies in another shard, and would become the second entry, with its own rule for when a result counts |
| No record for an empty stdout | A task's output is an object that `job results` names. [Packed results](packed-results.md) have made that record cost 0.6 µs until the reply |
| Reserving the job's prefix once | The reservation also decides the file's ticket. Without it a writer could expire between the result and the link, and a committed file would be lost |
| A link that names its reservation's row, and not each key | Not built. Decoding and finding the keys is about 1 of a file's 7 µs, and a successor needs the keys anyway |

A reservation's row already holds the whole record. So the link of a new key in a bucket without versions counts the file, and stores its index in a packed batch. The mechanism of packed results writes the record and the
two rows of the copy index 2 s later, in sorted runs, and then deletes the reservation. No message changes, and each replica decides by itself. Three things differ from results:

- **Each reservation reads a key under the prefix of the packed files,** which would unpack them all. The key filter cannot answer, since one false positive in 400 keys is one in each second entry. The applier keeps the packed keys' hashes.
- **The copy index is deferred too,** and a missing row there permits a deletion. So a scan of a node's copies unpacks first, and so does the lookup of a copy whose writer has a packed file. The orphan sweep's
  usual pass only trusts the rows that it finds, and users' writes have other writers, so neither unpacks anything.
- **A reservation can end while earlier links still need its row.** An empty batch then deletes it after them. Queries leave out a reservation without open files, so a backup does not wait for it.

`BenchmarkApplyFiles`, one replica with 476 writers, µs for a file in two runs on a loaded machine:

| | Until the reply | Unpacking | Flushes, compactions and the collector |
| --- | --- | --- | --- |
| Rows at the link | 15.4, 16.4 | | 6.3, 6.1 |
| Packed | 7.5, 7.2 | 4.8, 5.1 | 6.2, 6.1 |

The total falls too, because a run inserts thousands of copies in order. `TestPackingFilesChangesNoOutcomeAnswerOrRow` compares a replica that packs with one that does not, across restarts and abandoned runs.
With every link packed, 28 seeds of the simulation passed, and so did a real cluster whose metadata nodes were all killed right after the job.

**Cost.** The first read under the files' common prefix within 2 s of their link waits for the replica's unpacking, about 60 ms for 12,500 files. A write or a deletion of such a file does that in the applier,
which delays the shard's other writes by up to about 200 ms at the bound of 32,768 files. Both are computed from the table. Files beside their task's stdout, without `--publish`, gain little: each batch of results reads that prefix.

## On one machine

`bench job --command files --shards 16 --inputs 120000 --max-size 4096 --costs` beside 1,500 writes a second on 32 quiet cores, alternating. CPU time is in µs for a task, and includes the writes. I did not record their p99.

| | Job, s | Metadata, five replicas | Scheduler | The same bytes on stdout: s; metadata |
| --- | --- | --- | --- | --- |
| Before (263013f6) | 3.16, 2.15, 2.04 | 192, 118, 117 | 32.7, 21.7, 21.4 | 2.03, 1.79, 1.57; 112, 99, 88 |
| After (ec479791) | 2.12, 2.00, 1.89 | 101, 98, 94 | 20.0, 19.9, 20.1 | 1.72, 1.64, 1.57; 95, 91, 90 |

The first run was slow in every role. There the cores are the limit, so the job gains little, and the unpacking after its end is not counted. The scheduler's gain is from one decoding and two allocations fewer, and hashed locks.

## Tasks that ran twice

With 105 tasks for each node, a quarter ran twice in the simulation. All came from `shareShortTasks`. Most were the rig's fault: it counts a sandbox's 15 ms in the first task's duration, which a real agent leaves out, so nodes reported five to ten
times their interval. Without that, 7% remain, and 1 to 2% with 210 tasks for a node. Such a node may hold its report for 75 ms, and is still storing its outputs, so the scheduler takes it for stalled. That only occupies idle nodes, and is unchanged.

## What stands in the way

- **Credit.** With a host that stays at 80%, the scenario `files` takes 5.0 s even at half a credit, under the lower minimum share that jobs now have.
- **The scheduler** needs 20 µs for a task, which is 1 s on its four cores. Its profile is flat: none of compressing, encoding and decoding has much over a tenth.
- **Round trips.** 65,536 results may wait at once, for three commits each. At 55 ms that is 0.5 s for 200,000, beside the 0.35 s of a job's start and end.
- **The backlog stops the last tasks too.** On 476 real nodes before these changes, 90% of the nodes had ended after 0.5 s, and a few got their last tasks only after 1.3 to 3.4 s, when three quarters of the limit remained.
- **A row for each writer.** Among 476 nodes nearly every file of an entry has another writer, whose report and row are about 40% of what the benchmark still does until the reply. A stored stdout pays the same.
