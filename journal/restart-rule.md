# Restarting a replica whose disk may have forgotten

## Problem

Raft assumes that a synced vote or entry is never lost. A disk that was replaced, restored or damaged
breaks that, and a restored disk looks exactly like a current one. So every start is treated as a loss.
This entry is reasoned and tested. `test/model/notice.pml` later checked the probe and the fence for a single restart.

## The recovery probe

A started replica takes no part in Raft until it has the term and last entry of enough peers to
intersect every majority that it can have been in: three of four, or both of two. It then follows no
older term, votes only above that term, and only for a log as current as the best reported.

The other exit is a leader "whose term spans the restart". Taken literally that is unsafe: a paused
leader's term spans the restart even if the forgotten vote elected its successor. The leader must
confirm its term with a ReadIndex round that the isolated replica does not answer. That is three of
four peers again, heard through the leader. Hence a replica that restarts during a site loss stays out.

## Holes in the first design

- **Acknowledgements in flight.** X acknowledges an entry to the leader, loses its disk and probes
  three peers that do not have the entry yet. One of them then receives it, and the leader commits
  with X's old acknowledgement. The same works with a vote. A wait would depend on clocks, and a forced
  new term would cost an election at each restart. Instead every envelope lists the incarnations that
  its sender knows (the crash vectors of diskless recovery), at 32 bytes. The leader or
  candidate learns of the restart with the third response at the latest, and discards X's.
- **A best log that nobody has.** The best log may end in uncommitted entries of a node that then
  dies. Passing probe results on to other probes could make that a permanent deadlock. Replies carry only
  a replica's own log, and a replica without a leader probes again.
- **Two empty disks** would vouch for each other. An empty replica counts an empty peer only if
  all peers have replied. At first three empty replies passed for a first boot; see [lost metadata](lost-metadata.md).
- **Ignoring pre-votes of old terms** kept the candidate with the best log from learning the current term.

## The library

The leader never lowers a follower's `Match` within a term, so it never resends what the follower lost,
and its heartbeat makes the follower commit beyond its log and panic. The follower now limits a heartbeat's
commit index to what this incarnation acknowledged. The leader removes and re-adds the follower in its own
`RawNode`, with a placeholder voter meanwhile: without one, two of three would pass for a majority of four.
With a single voter, the library answers ReadIndex before it has committed an entry of its term; that is guarded too.

## A damaged database is not a lost log

The first plan was to wipe the whole replica. But a bug that makes `Apply` fail does so on all five, and five
empty replicas look like a first boot: the shard would come back empty and healthy. So only the database is set
aside, and it stays on disk until a snapshot replaces it. The log is kept. Such a replica votes and
acknowledges, but does not apply, lead or answer.

## Evidence

The log is recovered from 603 crash images, three at each write operation. A replica is restarted from an image at
each sync and rename of a snapshot installation and the applies after it (77 to 105 images a run). Tests fail when the
threshold is lowered to two peers, or when the `Match` reset, the heartbeat limit or the sync is removed.
The heartbeat test did not fail at first, and was made stricter.

## Two restarts

Known incarnations are kept in memory only, so a probed peer that restarts forgets the first restart. Storing them would
not help, since any disk may be lost. Its own probe normally tells it again. There were two exceptions:

- A answers X, restarts, and probes B, C and the leader before X has reached any of them. X then finishes with A's old reply.
  But B or C tells X of A's restart, so X now discards the replies of a fenced incarnation.
- A replica listed only the incarnation that it had learned last. A restarted one can learn the new one first and the old one second, and so
  hid the restart. It now lists all that may be live, until one echoes the current epoch, which proves it the newest.

Each has a scripted test that failed before. `test/model/restarts.pml` has one wiped and one intact restart in either
order (1.0 million states), and loses a committed entry without the first rule. It has no notices, and the second rule is only reasoned.

## Not covered

Disks of a majority lost at once, for which there are [marks](lost-metadata.md). [More than 16 incarnations](bugs/e5-seventeenth-incarnation.md) of one peer are covered by reasoning and a test, and not by the model.
