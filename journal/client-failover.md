# Client failover

## Problem

A gateway may hold a request for 10 s through an election, a status request is a long poll, and completing a
multipart upload can take minutes. A paused gateway looks the same: its kernel accepts the connection and the
bytes. The stall after a pause should stay under 2 s.

## Options (reasoned; only the last was built)

- **A request timeout.** Above 10 s it misses the target. Below, it abandons requests that would have succeeded.
- **Hedged requests.** A duplicate PUT can be applied after a newer one, so hedging would make a rare hazard common.
- **A health probe beside the waiting request.** After 250 ms without a byte from a gateway, the waiting requests
  share one probe with a 750 ms timeout. They fail over only if another gateway answers a probe, because a
  saturated uplink delays all probes alike. Any reply from the gateway counts as life, so a busy client sends none.

Measured once, on a local cluster with its first gateway stopped by SIGSTOP: `mobula cat` took 1.06 s.

A failed endpoint returns to use after a background readiness probe, not after a timer. With a timer, a request
would stall on the same paused or isolated gateway in every period.

The client uses `net/http` and the SDK's signer instead of the SDK's S3 client, because retries, endpoint choice and
resumption have to share one state for the S3 and JSON APIs. The two were not compared for speed.

## Resuming streams

Resuming results "by count" is wrong for a running job: a row that is committed between two scans shifts the later
ones, so one result would repeat and another would be lost. The client asks for one result again and compares it
with the last that it saw. Rows are only added, so an unchanged index proves an unchanged prefix.

## A server with all roles stops

On six such servers at 15,000 writes a second, pausing one stalled its own site for 3.3 s and the other for 1.0 s. The first guess was the client's failover.
A trace of the slowest writes on one machine showed that it accounts for 1.0 s, which the elections need anyway. The rest came from the resent write meeting
its own first attempt: the paused gateway had staged it, with a copy on the paused store.

| Step | Before | Now |
| --- | --- | --- |
| The client gives the gateway up | 1.0 s | 1.0 s |
| The retry waits for the staged write's writer | 0.25 s | None, if that write is already as old |
| The resolver probes the paused store | 0.75 s | 0.3 s, if the transport suspects the store |
| The copy is replaced, and the retry commits | 0.3 s | 0.3 s |

A suspect node still gets 0.3 s, because a relay in the third site may reach it. Two changes in the client reduce the number of writes that take this path:

- A failed health check applies to every attempt that was waiting. Before, an attempt that was sent just before the verdict ran a check of its own, for another second.
- With `RoundRobin`, a gateway that has owed a reply for 100 ms loses its turns, and the others share them. Choosing the gateway with the fewest requests in flight
  was rejected: during an election every gateway holds a third of its requests, so a paused one would keep about half of its share.

Six processes with all roles on eight cores, 6,000 PUT/s, one paused for 5 s, all changes together: the longest stall fell from 2.28 and 2.47 s to 1.81 and 1.80 s, and the
p99 of the 13 s from 852 and 875 ms to 518 and 530 ms. On the six servers at 15,000 PUT/s the longest stall was 2.19 s, against a target of 2.
The leader now also resolves such writes before their retries arrive; the stall was 2.19 s again, and 1.57 s on one machine. The slowest writes that remain
are in shards that the paused node blocked, so their staged records are applied only after 0.9 s and look young. A record that names a suspect store
is therefore resolved at once too. That was not timed on the servers.

## An upload that hides its own gateway

On a client whose link carried 45 MB/s, `mobula cp` of 800 MB failed with "no reply to a health check". The probe of the other gateways was meant to rule out the client's own link,
but this link queued by destination: the probe waited behind the upload, and the others passed. Every gateway in turn was given up. A body that still advances now
overrules the verdict, and one that has passed the socket buffers counts as a reply. In two uploads of 400 MB each, the client had sent 483 and 402 MB before, and 402 MB twice after.

An abandoned PUT can sit in a paused gateway's socket buffer until it wakes; [resent-writes.md](resent-writes.md) covers that.
