# Lost or old metadata

## Problem

The restart rule protects a group from one forgetful disk. It did nothing when most or all replicas forgot together. Reproduced on local clusters:

- Four empty replicas took themselves for a new group and outvoted the intact fifth. Confirmed objects answered 404.
- With five empty replicas, the status was `healthy` and fsck was clean.
- An empty control group reused bucket IDs, and shards emptied each fenced bucket that the new map lacked.
- After a restore of all metadata nodes from a backup, the orphan sweep deleted the newer copies within 15 s.

No rule among the replicas can tell five old disks from five current ones. The evidence has to lie elsewhere, and the storage nodes are what stands to lose.

## Options

All reasoned; the last two were built, and complement each other.

1. *A row in the shard for each disk* (the previous design). It shows an empty shard, but a backup has the row too. It stopped no answers. Removed.
2. *The highest index or term seen.* A rolled-back group elects higher terms and passes any index by itself. `BUG_NO_NONCE` in the model is this.
3. *A nonce for each term, checked by the leader, which halts the group.* Exact, but it comes after an election. Four old replicas would then have a higher term than
   the intact fifth and overwrite its log on its return, so a recoverable accident would become a restore.
4. *Marks as further replies to the probe.* A mark is a committed entry, so Raft's own order applies: no log behind it may be elected. The group appends
   nothing, and continues by itself when an intact replica returns. It needs no nonce, but sees only the marks that arrive before the election. So option 3 handles later ones.

## Details that took thought

- **Push, not pull.** An empty control group does not know the storage nodes, while they know the metadata nodes from their configuration.
- **How long to wait.** Waiting for all storage nodes would make any dead one stop a restart. A replica waits 0.4 s after the first report, and not at all if a peer is already running.
- **The end of a term.** The first plan stored the index at which each nonce starts. The entries between an election and its nonce then count toward
  the previous term, and can stand in for lost ones. The applier now records where a nonce ends. Logs of version 1 have no nonce, so their replay writes nothing new.
- **Only entries of both sites.** Otherwise the loss of one site's disks and the witness's, which loses no confirmed write, would stop the cluster (`BUG_ONE_SITE_MARK`).
- **No barrier for a renewal.** Applied entries are committed, so any replica can accept a mark. Only a refusal needs a linearizable read (`BUG_NO_BARRIER`).
  A renewal is one call to each metadata node of the site and adds no log entry. Nodes renew every 0.5 s, or less often so that the cluster makes 16 renewals a second.
- **A restore is a forced recovery.** The epoch was already in the high bits of the term, so older marks fall behind by the same comparison, and newer ones ahead.
- **Who remembers what to keep.** A restored shard cannot list writers that it never heard of. So each node keeps every copy that it holds when it
  first sees the new epoch, as one sequence number for each writer. A node that has copies and no mark does the same, which covers the upgrade and a damaged
  mark file. The cost is that the few real orphans of that moment stay until `gc --delete-kept`.
- **IDs.** A separate "restore" command in the control group would leave a gap in which a running gateway could create a bucket. The map instead
  jumps to a version derived from the epoch, in the entry that starts the epoch's first term.

## Mistakes

The first renewal loop only repeated the groups that had not answered. While one group had no quorum, the others were never reported again, so a promoted
control replica waited for marks for ever. The existing test of a forced site removal found it.

The simulation found a second one. A replica that had been removed from a running group logged a loss, because marks were newer than its last probe. It stopped nothing. A loss is now reported only
with replies from a majority, none of which has a leader.

## The end of a job

A job's first scheduler ended it on the results that the shards had acknowledged, unless its client had seen a new epoch. Once, in a whole CI run
under load, `TestResultsThatARestoreHasLostAreProducedAgain` found an ended job with 40 of 60 results. It did not recur in 60 runs, 12 of them with a longer first outage.

The first guess was that the client learns of the epoch late. But a rollback need not have an epoch: if every mark precedes the backup, the shards
continue as if nothing were lost. With marks frozen in a temporary build, 6 of 6 runs gave the same error: the job succeeded with 33 to 36 results,
and the client had seen no recovery. That the CI run had such marks is an inference. Reading the code showed a second gap: the client resends the final record through
an outage, so it could follow a restore that began after the last check.

| Option | Result |
| --- | --- |
| Compare epochs, also in the final proposal | Misses a rollback without an epoch |
| Close the shards, as later schedulers did | Detects the loss, but a closed job cannot run the missing tasks, so it fails |
| Count the results with a linearizable read | Detects any earlier loss, but leaves the resent final record |
| Increment the record's revision, count, then replace that revision (chosen after an election or an error) | With frozen marks 6 of 6 runs produce all 60 outputs. Costs one write and one read; not timed |
| Send the increment beside the last batches, and repeat it after 250 ms | Saves the round trip, but a backup can have the increment and lack the batches |
| Read the nonce of the shard's term, count, and apply the final record only under that nonce (chosen) | No extra write and no clock: every restore or rollback starts a term with a new nonce. A client may know only a stale nonce, hence the fallback; not timed |

The count also runs between stages. `TestFinalRecordIsRejectedAfterARestartOfItsShard` covers the resent final record. A shard that is rolled back alone after the count
is the same as one rolled back after the end: reading the results then fails with both counts.

## Marks across an election

A reply raised a gateway's mark only within the mark's term. So the writes that it confirmed between an election and its next renewal, up to 0.5 s later, had no
mark, and a rollback to the end of the previous term went unnoticed although that gateway still ran.

| Option | Result |
| --- | --- |
| Replace the mark with the confirmed entry | Unsound: the entry may be from a history that a rollback has already cut. `BUG_LATER_REPLACES_MARK` then deletes a covered copy |
| Delay the client's reply until a renewal | Adds a round trip to each failover, and a coupling of writes to maintenance |
| Keep the entry beside the mark, and require both (chosen) | Each reply carries the term's nonce, 9 bytes. One history that has both orders them, and the renewal returns one mark again |

The model found a mistake in the first version: a node without any mark kept the entry beside an empty one, so a new epoch looked continuous and its copies were not kept. Such a node now takes the entry as its mark.

## Forged marks

All storage nodes share one certificate and run users' code. With it, one report of an invented entry halted a group until a restore, or blocked its election after a restart.

| Option | Result |
| --- | --- |
| Require the marks of several nodes | A node's name is not authenticated |
| Let only gateways and schedulers stop a group | Loses the evidence of the nodes that hold the bytes, when the gateways are replaced too |
| Sign marks with the control certificate | About 500 bytes for each mark, and the certificate expires |
| A key in the control group | It is lost in the very accident that marks detect |
| A MAC under `control.key` (chosen) | 16 bytes, and no new file. That key now derives from the CA's, so two copies of the directory issue the same |

A mark without a valid tag is still compared, so its holder deletes nothing; it only cannot halt the group, and counts as the lowest mark in an election. That is also what happens
to every saved mark when the CA is replaced. The cost is that a node with only the storage role no longer raises its mark from its own replies.
A holder of `node.key` can still replay a real mark of a history that a forced recovery has abandoned; that halts a group only if the mark's epoch is not older.

## Evidence

`test/model/marks.pml` passes with 3 entries (0.56 million states), and fails with each of nine seeded bugs. Before it had the entry beside the mark, it also passed with 4 (5.7 million). It has three replicas, one storage node, one rollback and one promotion,
and takes elections and replication as single steps. A version with two storage nodes passed 8 million states and was not run to its end.

## Not covered

A rollback to a moment after every mark: the last fraction of a second before all metadata nodes and the confirming gateways stopped (see `fault-review.md` for the gateways' marks). [Their copies and an intact replica are kept](bugs/k5-rollback-after-every-mark.md).
