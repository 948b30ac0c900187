# N869 to N872, N876: dates and expiries followed one node's wrong clock

**Found by** a model tester of the core, who stepped the wall clock of single processes. The manual says that wall clocks may differ.

| ID | One clock | Symptom |
| --- | --- | --- |
| N869 | A gateway is behind | An overwrite got an earlier date, so `If-Modified-Since` gave 304, and `restore --before` left later content |
| N870 | A scheduler or gateway is behind | The check of a task's sibling files passed an outdated index, or failed a current one |
| N871 | A scheduler is ahead | `job-retention` removed jobs that had just ended, with their pinned inputs |
| N872 | Any writer is a day ahead | The records of completed uploads expired, so a resent completion got 404 |
| N876 | A gateway is 20 minutes off | It refused every signature with 403, and stayed ready |

**Cause.** Each writer stored its own clock, and other nodes compared those dates.

| Option | Result |
| --- | --- |
| The shard raises a date to its predecessor's | Rejected. One fast clock would date all later versions of a key, and lengthen their default retention. It does not help across shards (N870) |
| The shard raises a date to its recorded clock | Rejected. That record is up to 70 s old, and a staged write is confirmed with the writer's date |
| Every node but a pure storage node keeps its clock within those of the first shard's replicas | Chosen. It reads them every 2 s, and extrapolates by its monotonic clock, so a step has no effect. A clock within 50 ms and a round trip is used as it is |

**Fix.** Package `wallclock` gives that time for all dates of objects, jobs and commands, and for the check of signatures. `job-retention` asks the replicas before each pass. A completion expires only if the leader's clock agrees with the proposer's.

**What failed.** The first upper bound was the median of the answers. A model tester of this fix showed that two slow replicas then moved a right clock back once the other site was lost. Both bounds now need a majority of all replicas.
The `Date` header also kept the local clock, which an SDK adopted for its signatures.

**Cost.** Five small calls every 2 s from each gateway, scheduler and metadata node.

**What stayed.** [N1054 and N1055](n1054-wrong-clock-beside-a-fault.md): a wrong clock beside a silent replica.

**Tests.** `TestGatewayWithASlowClockDatesVersionsByTheReplicas`, `TestOnlyAWrongLocalClockIsCorrected`, `TestWrongClockOfAProposerExpiresNoCompletion`. The tester's scripts ran on real processes.
