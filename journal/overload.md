# Overload and bursts

## Problem

A gateway admitted 16,384 requests. Past capacity it refused nothing until seconds of work had queued.

## Options (only the last was built)

- **A lower fixed limit.** It must hold the requests of a failover, which are as many as those of an overload.
- **A limit from the minimum latency, as in TCP Vegas.** Reads, staged writes and held writes differ by a factor of 50 when idle.
- **A limit from the completion rate, while most small requests exceed 250 ms.** A stall completes nothing, so it leaves
  the limit alone, and its backlog clears in less than three windows. Reads have their own limit, so a lost site's writes cannot use it up.

## Measurements

A local cluster on four cores, offered 16,000 PUT/s of 4 KB for 4 s without retries; three alternating runs. The client
drops requests beyond 8,192 in flight, which flatters the fixed limit: it never reached 16,384, and its count includes a longer drain.

| Limit | Confirmed | p50, ms | p99, ms | 503 replies | Largest process, MiB |
| --- | --- | --- | --- | --- | --- |
| Fixed | 28,775; 35,686; 34,946 | 820, 543, 755 | 4,387, 3,443, 3,179 | none | 329, 470, 394 |
| Adaptive | 19,003; 29,745; 29,803 | 525, 349, 338 | 1,201, 1,035, 1,116 | 46,502 to 62,139 | 269, 290, 293 |

The p99 falls to a third, and goodput by 15% (34% in the first pair), probably because the refusals use the same four cores. The fear that
overload would cause elections was not confirmed with either limit. The limit reacts only after about
0.6 s, so a sudden overload still queues that much. Overload of reads was not measured.

## Bursts

DeleteObjects of 1,000 keys took 59 to 64 ms, where one DELETE took 23 ms. The metadata client sent whatever had queued, so the
first keys of a burst took all 16 slots of a shard, and the rest waited for a round trip. Beyond eight batches in flight, a new batch
now collects for 1.5 ms, and there are 24 slots. That gave 37 to 41 ms. Closed-loop PUT rates did not change beyond their spread.

## A large upload

An upload at 790 MB/s doubles the small writes' p99, from 30 to 59 ms. The guess was the shared disk, but on tmpfs it is
still 48 to 53 ms. Pacing, which starts when the machine is 60% busy, and the single link emulator are the next suspects; neither was tested.
The disk did turn out to be half of it: see [large-blobs.md](large-blobs.md#one-chunk-at-a-time-beside-small-writes).
