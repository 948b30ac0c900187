# K24 and K25: an overload outlasted its cause

Seen on [six servers](../sustained-writes.md#two-collapses-on-six-servers-unsolved), and reproduced on one machine by a model tester of overload. **Narrowed, not closed.**

## The rig

Six servers with all roles on two cores each, a witness, 16 shards, 20 ms between sites, data on tmpfs, on otherwise idle 32-vCPU guests. Four `mobula bench write` clients
send 4 KB PUTs at 85% of a peak that is measured in the cluster's first 12 s, and delete 90% after 10 s. That keeps the servers 75 to 90% busy. The peak varied from 15,700 to 23,200 a second.
"Taken" is the CPU time that the host withheld during a run. Above about 25 s it decided the outcome.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| The limiter refused at once, and retries returned at once: 13,000 to 31,000 refusals a second | The excess waits for up to 1 s, newest first behind a backlog | `TestRetriesDoNotSustainAnOverload`, `TestOrderOfWaitingRequests` |
| The Go client ignored `Retry-After` | After `SlowDown` it waits 1 to 2, 2 to 4, and then 4 to 8 s. Other 503s still fail over at once | `TestRetryAfterDelaysOnlyTheRetryOfSlowDown` |
| Each attempt's lookups of absent fences took 11 to 13% of the servers' CPU, and fences accumulate for 45 minutes | The key filter covers fences: 0 to 3% | `TestKeyFilterCoversFences` |
| With 50,000 goroutines the collector took 14% | Its goal counts their stacks: 6 to 10% | None |
| Each scrape of `/metrics` scanned the deletion queues | A count is reused for 30 times its duration | `TestScrapesShareAScanOfTheDeletionQueues` |

**Cost.** A refusal takes 1 s, and the Go client makes about six attempts in its 20 s. The filter needs 3 bytes for each fence, and the heap grows further while many connections are open.

## One server paused for 5 s

Instrumented builds, which did not read the keys back. "SDK" imitates the AWS SDKs: three attempts, with random waits of up to 1 and 2 s. "Old" ignores `Retry-After`. No real SDK was run.
Recovery is the time from the resume to the first 5 s that had the whole rate at a p50 below 200 ms. Runs ended 30 or 35 s after the resume.

| Build | Offered | Client | Taken, s | Recovery, s |
| --- | --- | --- | --- | --- |
| No fix | 13,315 | Old | 1 | None: 8,000 to 13,000 a second |
| The queue, and a constant wait in the client | 13,315 | Go | 1 | 5 |
| All fixes, with a bound on the queue | 14,205 | Go; SDK; old | 69; 206; 145 | 15; 25; none, at 13,000 a second |
| All fixes | 15,185 | Go, twice | 32; 0 | None, at 15,100 a second and a p50 of 240 to 400 ms; 0 |
| | | SDK, twice; old | 0, 0; 2 | 0, 0; 0. No request failed |

## The tester's scripts, unchanged

Every key read back in every run. The first two runs had the bound on the queue; the others are of 8b7ced4.

| Script | Offered | Taken, s | Result |
| --- | --- | --- | --- |
| Pause | 14,153 | 337 | No verdict: the p50 was 295 ms before the pause |
| Burst, at 70% | 11,178 | 169 | Pass: a p50 of 57 ms in the next 5 s, and no error |
| Pause | 14,301 | 26 | Pass, but the whole rate returned for good only after 25 s, and 2,375 PUTs failed |
| Its control | 19,696 | 0 | Pass |
| 140 s | 16,597 | 9 | Pass: no error, and a p50 of up to 302 ms |
| Its control, at 60% | 11,969 | 1 | Pass |
| The same for 300 s | 14,899 | 32 | **Fail:** from 160 s on, 9,900 to 14,900 a second at a p50 of 240 to 900 ms, and about 18,000 PUTs failed |

An instrumented run of 300 s (14,205 offered, 623 s taken) held for about 240 s, and then served 8,800 to 14,000 a second. Compactions took 9% of the CPU by then. So the sustained
capacity is probably near or below 85% of the first seconds' peak, and refusals still cost about a tenth of it (now `TestRetriesDoNotSustainAnOverloadNearCapacity`).

The pause script ran three more times on a quiet host, with 8ae5401 and version 2 in turn. This version passed all three without an error, at 16,754, 17,837 and 19,402 a second.
Version 2 failed all three, at 19,084, 20,850 and 22,672. Each rate is 85% of that run's peak, so the fixes of this version cost about 14% of the peak.
At a fixed 15,000 a second for 300 s, 3c6ea68 passed one run of three. One was overloaded for at least its second half, and one from 265 s on. The host took at most 14 s.

## Not kept

| Attempt | Result |
| --- | --- |
| A latency target of 150 ms and a floor of 256 | Five runs recovered at once, as did the default on a quiet host, but with more refusals |
| 120 ms and 192 | Alone, no recovery (94 s taken). With the collector's fix and the next row, 0 s in two runs, and 10 s with the SDK client |
| No hedge of a copy while its node answers other batches | No recovery (45 s taken), and no fewer calls |
| Pacing flushes like compactions | The same p99 |
| A bound of 16,384 on the queue | Past it refusals were immediate again, and the model collapsed as before |
| First attempts before retries | Not built: a few concurrent `cp -r` could starve each other's retries |
| Staggered memtables; a later return of leaderships | Not built. Flushes raised the p99 but started no overload in these runs |

## With a real SDK

An open loop of 4 KB PUTs through 64 clients of the AWS SDK for Go, each with three attempts and its retry quota. Seven servers share two cores, and two of them are the gateways.
The capacity is about 2,000 to 3,000 a second. The load is 1,200 a second, with 3,600 for 6 s. The hypervisor took up to a fifth of the clients' cores.

**Connections took every file descriptor.** Each waiting attempt holds a connection. In a first run, with one gateway, no retry quota and larger pools of idle connections, the server reached its limit of 20,000.
Its store could open no segment, and its replicas restarted. Connections now get half of the limit, and a new one replaces the longest idle one (`TestConnectionsStayWithinTheirLimit`).

**The wait of 1 s does not help against an SDK,** which backs off by itself and makes the same number of attempts. Such a client is now refused at once if a limit's worth of requests already waits.
Three alternating runs, both builds with the bound on connections:

| Build | Confirmed a second during the burst | From its end to a p50 below 250 ms, s | To a p99 below 500 ms, s |
| --- | --- | --- | --- |
| Every refusal after 1 s | 1,032; 1,133; 1,620 | 10; 10; 2 | Over 12; 10; 4 |
| At once for an SDK | 1,121; 1,294; 2,345 | 4; 2; 2 | 10; 4; 4 |

**Still open.** The confirmed rate falls while the burst lasts. In a profile, half of the gateway's CPU went to accepting, parsing and answering attempts outside the handler, and an admitted request waits for a core behind them.
The limiter sees a request only after that work. Ideas, none built: a cheaper refusal than `net/http` allows, and pacing the accepts, which would also delay reads and move the backlog into the kernel.
The model's test cannot pass as it is written: its clients never give up, and their backlog of 10,000 needs all of its 10 s even if refusals are free.

**A rig that failed.** Six one-core servers on a quiet 32-core machine confirmed 10,000 to 18,500 PUTs a second in a closed loop of 3 s. With SDK clients at twice that and no retry quota, both builds fell below a third of it, and neither
had recovered after 14 s. But the machine used 18 to 21 cores on average, of which the servers had 9, so the clients were probably saturated too. It decided nothing.

**Why accepts are still not paced (reasoned).** Clients in an open loop send each attempt whether it is refused at once or after a second, so only the kernel's queue can take refusals off the gateway's cores.
That needs a bound on connections and a wait before each refusal. The excess then stays in the clients instead of failing: after 6 s at twice the capacity, a load of half the capacity needs 12 s to drain it, and
reads and health checks on new connections wait behind it. That trades the rate during an overload for the latency after it.

## The scripts on version 4

No run had 20 quiet cores, so **none decides the scripts at their full size.** Every key read back in every run. "Taken" is the host's share of the cores.

| Rig | Script | Offered | Taken | Result |
| --- | --- | --- | --- | --- |
| All processes on six shared cores, an earlier build | Pause | 5,071 | About 9% | Pass: no error, and a p50 of at most 265 ms |
| | Burst | 4,448 | About 10% | Pass: no error; the p50 was normal 10 s after the burst |
| | 140 s | 4,601 | Not recorded | Pass: no error, but the p50 rose to 394 ms at the end |
| Two cores for a server, 9c517088; another load shared four cores | All three | 2,783 to 7,527 | 26 to 30% | No verdict: the rate was not served before the trigger |
| One core for a server, 9c517088 | Pause | 6,978 | 27% | **Fail:** 4,100 to 6,900 a second for 50 s, and 13,100 PUTs failed |
| | Burst | 7,516 | 14% | Pass: a p50 of 71 ms |

A host that takes a quarter of the CPU time leaves less than the offered 85%, so the failure may be no more than that. It still shows the cost of the excess: the confirmed rate fell to half of the peak.
[Real servers](../write-limits.md) showed two other causes, which are [fixed](../lagging-replicas.md).

## The scripts on version 5

One run each of 4b12b43, at full size on a quiet 32-core guest, after [the cuts in a write's CPU time](../write-cpu.md). Every key read back. **The bug still shows, at a higher rate.**

| Script | Peak; offered | Result |
| --- | --- | --- |
| Pause, at 85% | 29,071; 24,710 | No verdict: the overload began with the deletes, before the pause. Half of the run confirmed 17,000 to 21,200 a second, and 251 PUTs failed |
| Burst, at 70% | 29,473; 20,631 | Pass, without an error. The p99 was 90 to 140 ms before, 2.5 s in the 5 s after the burst, 200 ms in the next, and then 124 to 184 ms |

## A budget for refusals

**The rig** makes one gateway the limit: it has one core or a CPU quota, and the rest of a local cluster has seven cores. The hypervisor took 30 to 50% of all cores, so only large differences count.
With a quota of 0.3 cores, 15 s at twice the peak left **7 to 18% of the peak** confirmed for over 20 s afterwards, beside refusals at 0.7 to 1.5 times the peak.

**What sustains it.** In a profile, the handler had 24% of the CPU time, and refusing within it 12%. The rest was accepting, reading, parsing and answering in `net/http` and the kernel. So a refusal costs over half of a write, and it already
precedes the signature, the body and the log: nothing is left to skip. Each refusal returns as a retry, so a backlog of one second's capacity keeps the gateway from serving it. Only a request that stays unanswered costs nothing and stops its client.

| Option | Result |
| --- | --- |
| Always one refusal for 16 completions; the others wait for up to 7 s | Rejected: where the shards are the limit, the backlog then outlasts an overload by 7 s instead of 1 s, and `TestLimiterKeepsGoodputAndBoundsLatencyPastCapacity` fails |
| The same, oldest first | Rejected: 19 to 54% of the peak, against 45 to 86% with the newest first and 35 to 78% without a budget (5,000 clients, one run each). New requests wait too, and take all connections |
| The budget only above 85% of the cores, without a bound on the held requests | With 7,000 clients no better than before, and slower to recover: it reached the limit of 10,000 connections, where each request replaces another's connection |
| Replacing only connections that have been idle for a while | Not built: health checks on new connections would fail |
| **The budget above 85%, for up to half of the connections** | Below |

An open loop of 1,000 PUTs a second, and for 15 s 7,000 clients in a closed loop, on one core. Two alternating runs; every key read back, and no call failed.

| Build | Confirmed a second meanwhile | Refused a second |
| --- | --- | --- |
| Before | 1,720; 1,630 | 2,900; 2,900 |
| Now | 2,430; 1,800 | 1,400; 1,600 |

Both builds had their usual latency 5 to 10 s after the clients had stopped. The model's test at 90% load, which was expected to fail, now passes unchanged.

**Cost.** A gateway without spare CPU time answers `SlowDown` after up to 7 s, and holds a quarter more connections.

**Still open.** Past the bound, refusals are as before (`TestKnownBugLargeBacklogSustainsAnOverload`). The three scripts had no quiet cores. On eight, whose peak was 2,200 to 2,600 a second, a build without the budget confirmed the whole
rate in every period of the pause and of the burst, without an error. But the first failed by a p50 of 833 ms, and the second gave no verdict.
With the budget, at 4,941 a second, the pause script also failed: every PUT was confirmed and the p50 was 79 ms 30 s after the pause, but then rose to 737 ms. The cause was not examined. The 140 s script was not run.

A model tester found that `TestKnownBugLargeBacklogSustainsAnOverload` also collapses if the model may hold any number of requests. So it shows the overload, but does not show that the bound on held requests is its cause.

## On quiet cores, alternating with version 4

The tester's scripts, unchanged, on 20 of a guest's 32 cores with tmpfs; the host took at most 8 CPU seconds in a run. Each build is offered a share of its own peak. Every run passed, and every key read back. Cells have the p99 in ms.

| Trigger | Build | Offered a second | Before: the worst of the 15 s | During its 5 s | 0 to 5 s after | 5 to 10 s after | The worst from then on |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A burst, at 70% | Version 4 | 17,780; 18,395; 18,109 | 134; 102; 92 | 4,825; 2,660; 6,287 | 1,643; 803; 2,594 | 183; 133; 144 | 233; 151; 149 |
| | 8a1e36c5 | 18,479; 18,603; 18,518 | 90; 112; 93 | 3,504; 6,160; 589 | 1,564; 3,291; 324 | 159; 219; 128 | 158; 180; 158 |
| A pause, at 85% | Version 4 | 18,840; 21,105; 21,956 | 744; 178; 705 | 18,153; 1,277; 1,861 | 11,403; 541; 4,431 | 5,574; 201; 314 | 2,079; 214; 243 |
| | 9769d67a | 21,529; 22,661; 23,533 | 159; 780; 208 | 983; 955; 1,630 | 397; 308; 1,470 | 152; 194; 262 | 4,077; 302; 3,336 |

- No overload lasted, but version 4 passed too, so these runs do not show what the fixes gain. They need a slower or disturbed machine.
- **The target, a p99 within 1.5 times after 5 s, is met after the pause and missed after the burst,** at 1.8, 2.0 and 1.4 times. The p99 then stays near 1.5 times for the remaining 40 s, as in version 4, so that is probably the growth of the store and no residue of the burst. No run without a trigger checked that.
- **In two of three runs at 85% this version's p99 rose above 3 s again, 30 to 50 s after the pause,** without an error. Version 4's did not, at a rate that was 7 to 12% lower. The cause was not examined; compactions are the first suspect. So 85% of a peak that is measured for 7 s is not a rate to sustain.
- A first series of the pause met my timeout of 125 s in five of six runs, since a passing run takes about that long. The script of 140 s was not run.
