# Checking the promises after the rewrite of the hot paths

The commit path of jobs, the write path, admission, reads after writes, the reuse of processes, the marks, the fences and pipelines had all been rewritten. A model that wrote none
of that code listed the promises, recorded clients under faults, and read the protocols that only their authors had read. It also wrote the fixes below, which nobody else has reviewed.
The machine had 24 cores and a load average of 100 to 470, so `timing` was checked only in simulation.

## Promises and their checks

| Promise | Check | State before |
| --- | --- | --- |
| P1: a confirmed write is in both sites, survives, and is whole | `durability`, `integrity`, `two-sites` | No gateway of the soak was fast enough to batch copies. Now `--busy-writers`. |
| P2: linearizable keys, complete listings, one effect for a resent write | `linearizability`, `listing`, `versions` | Covered |
| P3, and the table of availability | `minority`, `two-sites`, `availability`, `replies`, `timing` | No fault made the witness lead during a cut. Now a test of `internal/consensus`. |
| P4: one instant, one result for each input | `snapshot`, `exactly-once` | Jobs had about 20 inputs, no map output was inline, and no task was fit for a persistent process. Now `--large-jobs`. |
| Replicas have the same state | The logs, after a comparison of state hashes | **It could not fail:** the first comparison came after 30 minutes. Now every 4 s, with a mutant. |
| Named files come from one attempt | `exactly-once` | It had no mutant. Conflicts, rival jobs, cancel, retry, `--reduce-files`, sidecars and assets were checked by a script, below. |
| A command prints what bash prints | Differential tests of `internal/job/shell` and `sandbox` | Repeated below through a cluster. |
| Lost metadata stops the cluster and deletes nothing | `empty-groups`, `roll-back-groups` | Covered |

## Found and fixed

| How | Execution | Fix |
| --- | --- | --- |
| Reading, then a script | A scheduler is paused while it publishes. Its successor ends the job, the user deletes the files, and it resumes: up to 71 of 600 files came back, in 5 of 10 trials. | Its conditions carry its epoch; 0 of 10. See `named-files.md`. |
| Review of a changed test | A witness that leads confirmed writes without copies across a cut between the data sites. | It confirms none. See `both-site-acknowledgement.md`. |
| Simulation seed 211, soak seed 103 | A site is lost just after a replica was reassigned. The new replica is empty, so `site remove --force` warned of lost writes and refused without `--accept-data-loss`. No data was at risk. | A node reports the groups that it has seen unassigned since its start. |

My first fix of the last forgot that report when a replica was reset. But after one forced recovery every new replica is reset once, and seeds 231, 234 and 235 of a run with only
`resume-alone` and `force-remove-site` failed. With the second fix they and three others passed. The soak's faults and limits are unchanged.

## Mutants

On 75fa355, 17 of 19 were detected. Both survivors had become harmless to their workload, and each is now detected in its first run.

- `no-invocation-id-in-version` relied on a retry that fails its condition against itself, which the fence of conditional writes now prevents. What remains is a second version, so it runs in a versioned bucket.
- `no-output-ticket` needs a result that waits longer than the orphan collector. My first guess, a cut between the data sites, took four runs: the batch commits on a majority at once.
  Results do wait for a successor scheduler, but the mutant also made nodes drop them. It now keeps them. A build that closes the ticket early and keeps the shard's check passes.

The new `divergent-replicas` and `no-successor-publication` were detected in their first runs.

## Runs

Every run includes garbage collection, a restart of all nodes and a pass through each site alone. Only the runs from 0ab9dc0 on compare the replicas.

| Commit | Run | Seeds | Faults | Operations | Job inputs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 75fa355 | Soak, every fault | 101, 102 | 80 | 960,651 | 13,395 | Pass |
| 75fa355 | Soak, `--large-jobs 20000`, kills and pauses | 401 | 12 | 40,085 | 72,939 | Pass |
| 75fa355 | Simulation, `-busy-writers 80 -large-jobs 2000` | 301 | 5 | 136,558 | 34,053 | Pass |
| 1f0ac99 | Soak, `--busy-writers 24 --large-jobs 10000`, built to batch from 8 writes/s and with key filters of 64 keys | 402 to 404 | 60 | 1,018,218 | 406,885 | Pass |
| 0ab9dc0 | Simulation, every fault | 210, 211, 220 | 88 | 168,476 | 14,957 | 211 failed: the forced removal |
| 0ab9dc0 | Soak, every fault, `--busy-writers 48 --large-jobs 8000` | 103 | | | | Stopped after the same failure |
| c41f04c | Simulation, every fault | 211 | 36 | 68,121 | 5,842 | Pass |
| 66c2d89 | That soak again | 103 | 40 | 1,634,770 | 787,896 | Pass |
| 66c2d89 | Simulation, every fault | 240 to 242 | 108 | 212,277 | 18,367 | Pass |
| 66c2d89 | Simulation, cuts, overlaps and site removals | 250 to 255 | 96 | 209,657 | 21,624 | Pass |

In those runs the large jobs' awk named `/proc/`, which I noticed late: it rules out a persistent process. The following runs use one.

| Commit | Run | Seeds | Faults | Operations | Job inputs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| cf17e5b | Soak, `--versioning --large-jobs 40000`, kills and pauses | 405 | 18 | 60,317 | 756,332 | Pass |
| 436c77f | Soak, every fault, the second with `--versioning` | 501 to 502 | 80 | 834,639 | 15,268 | Pass |
| 436c77f | Soak, `--busy-writers 48 --large-jobs 20000`, kills, pauses and cuts | 503 | 20 | 439,137 | 163,897 | Pass |
| 436c77f | Simulation, every fault | 601 to 607 | 252 | 489,373 | 40,894 | Pass |

436c77f has the last fixes. The four mutants nearest to them were detected there too. Seed 608 was stopped unfinished.

Outside the repository:

- All 25 scripts that reproduce faults of the previous release passed on 75fa355.
- 103 commands with about 40 real programs, each over 60 plain, gzip, multi-member and damaged inputs, through a cluster against plain bash. The 17 differences were a path in a message,
  stages that the rules fail on purpose, and races with SIGPIPE that plain bash has too. In such a cluster, 60 tasks of one probe ran in 15 processes.
- 120 rounds of conflicting files, two jobs with the same keys, cancel and retry, reuse, `--reduce-files`, and sidecars and assets that are overwritten, beside 48 kills and pauses, mostly of schedulers. None failed.
  An earlier run of 33 rounds failed only in the 5 where my own command wrote to a read-only file.

## Read without a finding

| Protocol | What I looked for |
| --- | --- |
| Reading a staged record at its finalization | A published table that is older than the database, held writes, and a finalization that loses to an abort |
| The open database batch; the Bloom filter | A reader or a flush that misses the open batch; a key stored between a filter's start and its scan; rows that depend on where batches end |
| Standby replicas | Whether any promise depends on their timing. A read or a proposal makes them apply at once. |
| Zeros ahead of the log's frames | Zeros over a frame, and zeros that pass for one |
| Marks of gateways | A mark with a term that its entry does not have, which would halt a healthy group. Only the leader of a batch's term appends it. |
| The upgrade test without provenance limits | It compares all that version 1 reported, so it is as strict. It now checks the newly reported timeout too. |
| The test of a damaged uncommitted entry, with a fixed leader | It is stricter: a change of leader had made its last check vacuous, and now fails it. |
| The test of bad disks, which waits for the first marks | Its assertions are unchanged. It no longer meets a node that stops before those marks, whose orphans are kept on purpose, and that case has no test. |
| A job's end on the shards' counts | A final record of unknown outcome, and a cancellation between its steps |

## Not covered

Full and stalled disks, clock skew, backups and the sandbox's isolation have only their own tests. A new replica that reaches only standbys logs that metadata was lost, although its group
merely lacks a quorum; it halts nothing.

# The second check: the paced loop, assemblies and task batches

Since c83ecbe the Raft loop, the connections, the marks, the resolution of staged writes, multipart parts, short tasks, the end of a job, shuffles and named files had changed.
A model that wrote none of that reviewed every changed test, and recorded clients again. It found no violation. The load average was 20 to 420 on 24 cores, so `timing` was again checked only in simulation.

## Changed tests

| Change | Verdict | Now |
| --- | --- | --- |
| 002e3e3 took `timing` out of the simulation's default test | The checker was right. Its one failure was a PUT that a healthy gateway ended with EOF, which 1b6bafa addresses; that cause is inferred, not reproduced. In simulated time the check does not depend on the machine | Restored. The four default seeds passed it in 320 of 320 runs, and so did every seed below |
| 8fcdfce runs the simulation's clients only around faults | Accepted: no assertion changed, all 47 mutants are detected, and the suite's soak keeps the full rate. But it samples a held fault thinly, compares replicas every 10 s instead of 4, and gives a second part to one large write in 96, so it rarely reaches an assembly | `-full-rate` runs the soak's workload, at 27 faults a minute against 109 |
| The interpreter's differential tests took any two failures as equal | Weaker: a wrong code, exit status or stage passed | They compare all but stderr. 800 further generated scripts passed. `TestShortcutsTakeTheBranchesOfBash` also compares its commands whole again, without the prefix that makes them lists |
| Failed commands with `$(` are compared without their stderr | Accepted: bash itself varies there | |
| `TestResultsShareBatches` allowed 1,000 batches, and the seeded run has 262 | Weaker: the earlier formula gives 240 | Fewer than 312 |
| The new tests of admission dropped users at 70% of a host | A lost case. If a result also costs twice its estimate, the p99 is 55 ms; the earlier limit was 80 | `TestMinimumShareBoundsTheDelayOfBusyUsers`, at the estimated cost. The lower job rates of the other tests follow from the new design |
| The new test of salvage had no copy without a label, which is every copy of format version 1 | A lost case | `TestSalvageNamesACopyWithoutALabelByItsChecksum` covers its name and bytes, but not the listing of kept copies |
| A part number beyond the last gives 400, not 416 | A changed behavior, as strictly tested | |
| c83ecbe waits for the first scrub; the changes in `intermittent-tests.md` | As strict: each waits for a state or forces an order | |

## Reaching the new paths

The soak uploads at most two parts, in order, and a loaded machine may stay below the rates at which the nodes batch. So a scratch copy had three changes:

- Uploads of up to four parts, concurrent, in random order and through two gateways. One part in five is sent twice, half of those with other bytes first.
- *Counted:* the nodes log each assembly and task batch, and a sample of their cycles.
- *Lowered:* also cycles from 20 KB/s, batched copies from 8 writes/s, paced commands from 30/s, and task batches of 400 ms.

| Commit | Soak | Seed | Faults | Operations | Job inputs | Cycles | Assemblies | Task batches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 172b8bd | Unmodified, every fault | 1101 | 40 | 448,766 | 6,822 | | | |
| 172b8bd | Lowered, `--busy-writers 16 --large-jobs 4000` | 1102 | 18 | 299,821 | 98,516 | 170,000 | 76 | 8,068 |
| 172b8bd | Counted, `--busy-writers 200 --large-jobs 16000`: about 4,900 PUTs a second, outages included | 1103 | 20 | 1,603,715 | 381,734 | 180,000 | 72 | 51,098 |
| 172b8bd | Lowered, every fault, `--versioning --busy-writers 8 --large-jobs 2000` | 1104 | 40 | 718,553 | 188,283 | 530,000 | 254 | 19,832 |
| 7cedf57 | Unmodified, every fault | 1201 | 40 | 365,219 | 5,076 | | | |
| 7cedf57 | Counted, `--busy-writers 200 --large-jobs 8000`, on 12 shared cores: about 1,600 PUTs a second | 1202 | 20 | 876,148 | 56,803 | 78,000 | 82 | 4,657 |

7cedf57 has the last fixes.

| Commit | Simulation, with delays and `timing` | Seeds | Faults | Operations |
| --- | --- | --- | --- | --- |
| 172b8bd | Every fault | 156 | 1,872 | 493,095 |
| 4606d26 and the new flag | `-full-rate` | 21 | 168 | 255,530 |
| 4606d26 and the new flag | `-faults events -large-jobs 600` | 45 | 540 | 100,257 |
| 7cedf57 | `-busy-writers 100` | 36 | 144 | 1,235,068 |
| 7cedf57 | Every fault | 159 | 1,908 | 501,011 |
| 7cedf57 | `-faults events` | 90 | 1,080 | 197,761 |
| 7cedf57 | `-faults cut-metadata` | 27 | 216 | 77,661 |

All passed, and so did these, on real processes:

- The 25 scripts that reproduce faults of the previous release, on 172b8bd and on 7cedf57.
- A script for what the soak lacks, with the counted build, beside 67 kills, pauses and cuts on 172b8bd and 30 on 7cedf57. It ran 65 jobs of 6,000 inputs, of which every 97th fails amid task batches, 22 of them cancelled and retried;
  57 pairs of jobs that publish the same keys; and 17 multipart objects of 45 to 68 MB, each as a file, split, through `--reduce-files` and through a shuffle. Every output and failure was the expected one.

All 47 mutants were detected on 7cedf57. `no-holder-wait` was detected by a group that halted for lost metadata, although its faults lose none. I suspected a false alarm of the marks in the real code,
but 27 seeds with the same faults and no mutant passed. The check of a mark relies on a linearizable read, which that mutant breaks.

## Not covered by the second check

Nodes with several roles, real machines, `timing` on real processes, and the cases at the end of the first check. No history has a machine's real power loss during an assembly; the simulation's uploads have at most two parts.

## The last check of version 4

A model that had written none of the code built its own checker, which detected all of 18 doctored records. On 9c517088 it recorded 414,578 requests of boto3, 293 round trips among other clients, and 1,379 jobs with 170,269 tasks,
beside 460 faults: kills of nodes, sites and the whole cluster, pauses, one-way cuts, and wiped, older and corrupted disks. It found no loss, wrong answer or broken promise.

Two node processes vanished once without a log line. Another test's script, which killed process IDs that had been reused, ended at that moment; that this was the cause is probable and not proven.
Not covered: the loss of unsynced writes, full disks, clock skew, TLS, Object Lock, site removal, backups, upgrades, shells, and objects above 20 MB.

A second model compared 78 commands of researchers with local bash, and ran pipelines with `--reuse`, retries and kills. It found one false failure, N770.
