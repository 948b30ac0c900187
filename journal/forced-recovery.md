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
in the new epoch and the promoted one following them. A survey that has only empty replies takes the group as new, and the promoted
replica's reply can be late or, after its restart, not count yet (reasoned from the final state). A group whose term shows a forced
recovery is now never taken as new.
