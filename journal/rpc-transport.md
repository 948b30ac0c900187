# RPC: a framed multiplexer without streams

## Problem

A small PUT crosses four or more internal hops, and the target is 15,000 to 60,000 of them a second on
24 to 96 cores. Measurements made before this code (loopback TLS, 4 KB requests, both ends together) put
unary gRPC at 111 µs of CPU a call, a batched gRPC stream at 26 µs and an untuned framed multiplexer at
30 µs. Batching is worth 3 to 4 times; the library hardly matters.

## Options

1. **Batched gRPC streams.** Each hot method needs its own batching envelope, call IDs and completion
   table, which is a multiplexer written once for each method on top of HTTP/2's. Not built.
2. **One framed multiplexer for every method.** Frames queue while a write is in progress and leave in the
   next, so every method is batched and none knows it. Chosen. It is about 900 lines.

Streams were left out on purpose. Bulk data is pipelined 1 MiB calls with a window that the caller owns,
over four connections of their own. That removes flow control from the transport, lets one upload use
several TCP windows on a long link, and makes every bulk operation retryable like any other call.
The price: chunks arrive out of order, and a reader needs a lease to survive a deletion.

## Details that mattered

- `crypto/tls` makes one system call for each 16 KiB record. A socket wrapper collects the records of one
  buffer, so a 1 MiB chunk is one `write` and not 65. (Reasoned from the source, not timed alone.)
- Liveness is by ping, answered on the reader ahead of handlers. A call therefore needs no timeout to
  survive a dead peer, and a 40 GB replication can be one call.
- Silence is counted in monitor ticks, not by the clock. With the clock, a process that resumes from
  SIGSTOP would declare every peer dead at once.
- A caller that avoids suspect peers never calls them, so it would never learn of their return.
  `IsSuspect` itself starts the reconnection.

## Measured

`BenchmarkCall`, 8 cores of a machine that was busy with other builds: 9.7 µs of wall time and 40 µs of CPU
a call for both ends, 5 allocations. The benchmark's heap is a few megabytes, so it collects garbage
constantly; it was not profiled further.

## Pings on sparse connections

The first monitor ticked every 50 ms for ever, and pinged after any silent tick that followed a send, even
if the call had been answered. On 100 real one-core storage nodes an idle node used 1.6% of a core, against
a goal of 1%. Reading the code for the cause showed something worse for large clusters: a connection with
fewer than 20 calls a second, which is every gateway-to-node connection at 1,000 nodes, carried a ping and a
pong for each call. Now a ping needs two silent ticks with something unanswered, a long poll is pinged twice a
second, and the monitor sleeps while nothing is awaited. The cost is 50 ms more to suspect a paused peer.
