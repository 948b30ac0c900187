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

## What remains

An abandoned PUT can sit in a paused gateway's socket buffer and be applied after it wakes, later than a newer write
by the same client. S3 has the same hazard. Closing it needs an idempotency token that the shards remember.
