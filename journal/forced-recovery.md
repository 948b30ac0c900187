# Removing a site without a quorum

**Problem.** After the loss of a site and one more voter, two of five remain. The survivors hold every confirmed
write, because a confirmation needs an acknowledgement from each data site, but Raft cannot change its membership.

**Which log.** A write can be on only one of the surviving site's two replicas, and that replica need not know that
it is committed. So the whole log is kept, not just its committed prefix. The site index advances only over entries
of the leader's term, so the log that is most current by Raft's order includes it. The replicas are suspended before
they are compared, or a healed link could confirm a write on the replica that was not chosen.

**Fencing the old members** (all reasoned; only the last option was built).

1. Jump the term. This fails: the lost site and the witness are three of five. They adopt the higher term from a
   rejection, elect a leader above it, and overwrite the survivors' committed entries.
2. Keep every survivor's log and only rewrite the membership. A survivor may have applied an entry that the chosen
   log lacks, and the rewrite would have to be atomic over several nodes.
3. Promote one replica into a new epoch, held in the high bits of the term, so that the existing hard state stores
   it. Messages do not cross epochs, and a replica that hears of a later one restarts empty. One log write on one
   node is the whole commit, so a crash at any step leaves a state from which the command can be repeated.

Option 3 leaves one replica for a moment. So a shard with one voter refuses writes, and a superseded database is
renamed, not deleted. It also costs a full copy of each shard, which we have not measured at size.
Until that copy is complete, the superseded state [can be promoted in turn](bugs/n1029-promotion-empties-the-partner.md).

**The map has the same problem.** Members never return to an older map version, and the lost majority may have
produced versions of its own. A forced change skips 32,768 versions and sends every member the full map.

**What cannot be promised.** If one of the surviving site's two replicas is gone as well, a write acknowledged only
by it and by the lost site is in no surviving log. The preview names that replica. If the lost site is merely cut off
together with the witness, it serves old reads to its own clients until the link heals.

**Observed** on a local cluster with two shards and few objects, on a machine with a load average near 180: a
refused attempt without `--force` and the forced command together took 9 to 13 s in three scenarios. Each of the two
waits 4 s to tell an election from a lost quorum.

## Emptied replicas formed a new group

`TestPromotionSupersedesADivergedMajority` failed once on a loaded machine, with the four emptied replicas leading an empty group
in the new epoch and the promoted one following them. A probe that has only empty replies takes the group as new, and the promoted
replica's reply can be late or, after its restart, not count yet (reasoned from the final state). A group whose term shows a forced
recovery is now never taken as new.

A second reading of that fix found it too narrow. An emptied replica copies the promoted log from its start, and until it reaches the promotion
it holds a prefix that names the old voters. Three such replicas are not empty, and could elect one of their own if the promoted one then died
(reasoned; a unit test of the probe shows the decision). A probe now needs a log that ends in the current epoch, which covers both cases.

The same reading found two more faults. A second reset deleted the database that the first had kept, and a crash inside one reset is enough to cause
a second; the directories now have distinct names. And if a promoted replica died unheard and the command was repeated, two lineages of one
generation ignored each other for good, with the first as a sole voter that could answer reads. It now yields to a lineage that has a second voter.

## Halves that have both confirmed writes

**Problem.** The minority site forced the removal of the other, which removed the first without force. After the heal, "the later
generation wins" discarded every write of the majority. That rule is sound only while the older half needed both sites to confirm.

1. Refuse one of the two removals. Neither side can see the other's, and a forced removal exists for the case in which nobody answers.
2. Let Raft replicas ignore the later generation. That keeps the logs, but reading the other paths showed that it is not enough: the map of the forced half has the
   higher version and spreads by discovery, its controller assigns replicas to the witness of the other half, and each half's repair deletes
   the copies on the site that it has removed.
3. Refuse the connection. The greeting carries the site that confirms alone and the control group's recovery epoch. Different sites in different
   epochs cannot be one history. This cuts every path at once, including future ones.

We use 3, and 2 for the moment between a promotion and its change of the map. Comparing the sites alone would lock out a node that was down
during a `site add` and the opposite removal, so the epoch is compared too. The topology file is now synced before a node acts on a removal.

## Consent

`--force` used to warn and proceed, in the same run if it had `--yes`. A risk to a confirmed write is now a refusal that only `--accept-data-loss` lifts.
A restarted replica counts as a risk although its disk is nearly always intact: storage nodes' marks would expose most rollbacks, but they trail the log, and the last writes are the ones in question.

A node's removal took any live partner for a copy. It now has the partners read their copies. Reading a full node's share takes hours, and
trusting the partner's index would miss silent damage, so beyond 1 GiB the command points to `node drain`, which rebuilds and verifies each copy and is reversible.
