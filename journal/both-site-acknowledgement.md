# Confirming a write in both data sites

## Problem

East and the witness are a Raft majority, so a commit does not show that west holds a write.

## Options (reasoned; only the last was built)

- **Change the quorum,** with a joint configuration of both sites. Elections and reads would then need
  both sites as well, and a site loss would stop reads.
- **Let the proposer ask the other site** after the commit. That adds a round trip.
- **Derive a second index on the leader.** Each append acknowledgement follows a sync. The site index is
  the lowest, over the data sites, of the site's highest acknowledgement, and at most the commit
  index. Being a fact about committed entries, it stays true across terms. It travels in the leader's
  envelopes, and needs a message of its own only if the witness was faster than the other site.

A proposer answers when it has applied the entry and the site index has reached it. With 20 ms between
sites and 15,000 commands/s, the median was 21.5 to 23.1 ms in the leader's site and 41.9 to 44.2 ms in the
other: one round trip and two (method in `raft-log.md`). A local commit notice would advance the same two
indexes from acknowledgements sent directly to the follower; read leases would change which replicas the site index counts.

A new leader's `Match` for itself is assumed rather than acknowledged, so the site index advances only to entries of the current term.

## Refusing early

The leader reports a site as silent after 2 s without a message from a voter whose disk accepts writes;
heartbeat replies alone would hide a stalled disk. Every replica that hears the leader then refuses
`AllSites` proposals without appending them. With east and west cut apart, the far site hears no leader and answers
`NoMajority`, and the router moves on to the witness. The tests cut each direction and both: the term does not change.

## A witness that leads

A test's write once succeeded across a cut between the data sites, on a loaded machine, and the test was at first changed to cut the witness off too. The system was wrong:
a witness that leads hears both sites, and advanced the site index. With one replica of each data site down, only it can be elected, and 3 of 3 writes succeeded.
They were durable in both sites, and only writes without copies could do this (deletes, empty objects, inline outputs), but that state promises 503.

| Option (by reasoning) | Objection |
| --- | --- |
| The witness never leads | It may have the only current log, and reads would stop. |
| It refuses only while the data sites are apart | Followers do not hear each other, so nobody knows. |
| It never advances the site index, and sends no notices (chosen) | Writes wait for its handover. That is immediate unless its target cannot win, so its backoff is capped at 4 s, not 2 minutes. |

The test has its first form again.

## Resending without duplicates

A forwarded proposal can be lost. Resending on a timer would apply some twice, and would resend megabytes to
a leader that is only slow. A batch instead carries a term and a sequence, and the leader appends only its own term, in
order. A proposer that applies a later term or a later sequence knows that the batch is lost, and only then
resends it. After 300 ms of silence it sends an empty batch to find out. This costs one more round trip after an election.
