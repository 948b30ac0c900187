# The collector on a metadata host with a full cache

**Problem.** Under [three jobs without a pause](credit-bursts.md), a four-core host spent 24% of its CPU time in Go's collector: 10% in its workers, 9% in assists by the goroutines that apply and answer writes, and 5% in write barriers.
It ran twice a second. Short benchmarks never showed that, since it needs a full block cache, which every real cluster has.

**Cause.** A release has no cgo, so Pebble's cache is in the Go heap. [An earlier change](metadata-write-cost.md#heap-growth) reasoned that its blocks cost a collection nothing, and let a heap of 1.8 GB grow by only 128 MiB.
But each block of 4 KiB is three objects, 750,000 in all, and marking one is two cache misses: 0.3 to 0.4 s for a collection. And 128 MiB last half a second, so the marking could not finish without assists.
The scanned bytes, which the rule followed, do not show the number of objects.

| Option | Result |
| --- | --- |
| Blocks of 16 KiB, for a quarter of the objects | Not tried again: [lookups cost more](row-buffer.md) than this saves |
| A build with cgo, whose cache is outside the heap | Not built: a release is one static executable for two architectures |
| The default of `GOGC=200` | Not tried again: a heap of three times the cache is mostly cold memory |
| Growth by the number of objects | Not built: the runtime's count includes the garbage since the last collection |
| **Growth by the measured CPU time of marking:** 4 GiB for each second, up to the live bytes | Below |

The rule was switched every 15 s on the same eight hosts, beside 15,000 writes a second and three jobs, while the caches filled.

| | Collections on a host in 15 s | The collector's cores, without barriers | Mean latency of a staged write, ms |
| --- | --- | --- | --- |
| Before | 27, 17, 15 | 0.23, 0.43, 0.46 | 85, 159, 110 |
| After | 6, 3, 3 | 0.07, 0.09, 0.11 | 95, 110, 75 |

The jobs took the freed time, 11% more of them, so the latency gained less than the CPU. **The price** is memory: the heap of such a host can reach twice its live bytes instead of 1.07 times, which is within the documented three times the cache.
On a starved machine marking seems slower, and the same bound applies.
