# The write limits on real servers

## Questions

Processes on one machine share its disk, its kernel and a loopback without packets, and 32 cores cannot hold 24 servers.

1. Do six four-core servers hold 15,000 PUTs a second with deletes for ten minutes? Three clusters of version 4 and one of version 3 run at the same time.
2. Do the same 24 servers, as one cluster, reach 60,000 PUTs a second at a p99 of 100 ms, and what gives way above that?

Commit 50f335b5, 16 shards, 20 ms between the sites, all roles on every server, and objects of 4 KB. The machines' traffic passes through a tunnel process on their own cores, and the hypervisor took 0 to 59% of a server's time.

## 24 servers

With four two-core witnesses and eight clients, without retries; 15 s each, alternating.

| Offered PUT/s | Version 4: p50 / p99, ms; refused or unsent | Version 3 |
| --- | --- | --- |
| 60,000 | 129 / 564, 143 / 620, 187 / 1,533; 2 to 4% | 135 / 986, 140 / 581, 144 / 626; 0 to 2% |
| 45,000 | 96 / 1,028; 1% | |
| 90,000 | 321 / 1,696; 65,000 a second were confirmed | |
| 30,000, a few seconds after that | 65 / 1,156, and 181 to 430 after its first 4 s | |

**The target, a p99 of 100 ms at 60,000, is missed, and version 4 is no better than version 3.** A server spent 46% of its cores on computing and 16% on the tunnel, which is 1 ms for a write.
The clients send each server an equal share, so the two that lost half their time set the p99, and so did a client that lost as much. A load balancer that follows the readiness probe was not tried.

## Six servers for ten minutes

15,000 PUTs a second, of which 90% are deleted after 30 s. The four clusters ran at the same time on different machines, each with one two-core witness.

| Cluster | Confirmed a second | p50; p99, ms | Refused; unsent | The witness: computing; stolen; idle, % |
| --- | --- | --- | --- | --- |
| Version 4 | 14,998 | 81; 292 | 0; 0 | 48; 3; 43 |
| Version 4 | 14,782, and 8,600 to 11,000 for 90 s | 115; 2,730 | 218; 128,404 | 75; 5; 10 |
| Version 4 | No report: its check of the keys met my timeout after 5 minutes | | | 62; 26; 3 |
| Version 3 | 13,326, and 5,700 to 11,000 for the last 330 s | 269; 7,545 | 1,433; 924,215 | 75; 1; 17 |

The three reports found every key right. In the first cluster the p50 fell from 105 to 70 ms over the run, and a server's memory was level at 1.75 GB from the sixth minute on. Its servers were 18 to 28% idle, and version 3's 10 to 15%.

**The witness gave way first**, which the stand-in on one machine had not shown. It applies all 16 shards on two cores, while a server has two thirds of them on four. Where it fell behind,
it received one snapshot after another, and leaderships moved up to 130 times a minute, until five minutes after the last write.

## The second run

Leaders [no longer resend](lagging-replicas.md) what a lagging replica refuses. Do the writes now hold when the witness falls behind? Two clusters have a witness of two cores, and two have one of one core, which must fall behind: one of them with the earlier build.

| Build; the witness's cores | Confirmed a second | p50; p99, ms | Refused; unsent | The witness received, MB/s |
| --- | --- | --- | --- | --- |
| 14c21843; two | 14,998 | 80; 439 | 0; 0 | 3 |
| 14c21843; two | 14,943 | 73; 1,133 | 0; 14,925 | 2 |
| 14c21843; one | 14,257, and 7,300 to 10,500 for the last 150 s | 135; 4,862 | 681; 359,400 | 4 |
| 50f335b5; one | 14,417, and 7,300 to 9,700 for the last 90 s | 95; 3,441 | 403; 263,176 | 39 |

The resends are gone, and **the collapse is not**. Both began when the hypervisor took 40% or more of a leading server, while two of the other site's three servers were avoided as slow, so that the third took all of that site's copies.

## The third run

Hold-downs now end when most of a site is slow. Does that prevent the collapse? Three clusters have a witness of two cores, and one has a witness of one.

| 8ba98dc6; the witness's cores | Confirmed a second | p50; p99, ms | The 20 half minutes: lowest rate; median p99 | Refused; unsent | Most stolen from a server, % |
| --- | --- | --- | --- | --- | --- |
| Two | 14,999 | 60; 390 | 14,121; 226 | 0; 0 | 21 |
| Two | 14,991 | 61; 626 | 13,401; 260 | 0; 4,150 | 20 |
| Two | 14,999 | 65; 228 | 14,916; 192 | 0; 0 | 6 |
| One | 14,999 | 58; 218 | 14,867; 178 | 0; 0 | 14 |

None collapsed, every key was right, at most 44,000 copies awaited their collection, and six servers' memory ended at 1.7 to 2.0 GB. **That does not show that the change prevents the collapse:** these machines were quieter, and the
witness of one core was a fast one and had 6% idle. The target of a p99 of 80 ms is missed. The servers are about 75% busy, a fifth of it in the tunnel, so each loss of CPU time to the hypervisor forms a queue.
What stands in the way is [the CPU time of a write](row-buffer.md), 1 ms of these machines with its deletion.
