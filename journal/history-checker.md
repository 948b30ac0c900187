# The history checker

A model that wrote none of the system listed the promises (`docs/guarantees.md`) and built the checker against the public client.

## Ledger of bugs found

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| After `resume-alone` with leases on, one shard committed nothing for the remaining 100 s. Its leader was healthy, and the other site had applied four more entries than it had. | A former leader forwarded a read request to its origin, which had just been elected. The leader became its own peer, granted itself a lease, and waited for its own acknowledgement. | 8623c9d, `TestOwnReadRequestForwardedBackAddsNoPeer`. The leases' author found it with this soak as well. The cause of this run's stall was traced in the code and logs, not reproduced. |

No run returned a wrong answer or lost a write. Every other run below passed, with `--timing`, on a 32-core machine whose load average was 20 to 470.
Each run had its own seed, and 2 or 3 groups of clients.

| System under test | Faults drawn from | Runs | Faults | Operations |
| --- | --- | --- | --- | --- |
| Two-step writes, ReadIndex; unsynced writes survive a kill | nodes, links, sites, disks | 4 | 52 | 124,311 |
| The same; a kill loses unsynced writes, here and below | disks, overlaps, links | 6 | 60 | 249,359 |
| With repair after 2 s | storage nodes | 4 | 56 | 246,696 |
| The same | one disk damaged during overlaps | 4 | 24 | 205,028 |
| With the topology controller | drains, lost nodes, site removal | 3 | 21 | 100,116 |
| The same | metadata nodes, links, site removal | 4 | 48 | 234,846 |
| With parallel commit | gateways, storage nodes, sites | 6 | 76 | 362,450 |
| With leases and commit notices, before that fix | metadata nodes, links | 3 | 18 | 121,982 |
| The same, after it | metadata nodes, links | 4 | 32 | 163,851 |

One `record` run with 40 groups and a killed site made 192,959 operations in 40 s. Loading and checking 202,906 operations took 2.4 s of CPU and 352 MB.

## Keeping the search small

Linearizability is exponential in the concurrent operations, and a write of unknown outcome is concurrent with all that follows it.
A cut leaves hundreds of them on a hot key. This was reasoned, and the plain search was never run at that size.

- Values are unique, so an unknown put that was read has a known end. The others, and unknown deletes, become two counters in the model's state.
- Of a value's reads, only the first to return and the last to be called matter.
- Clients work in groups of ten on a few keys, and move on after 200 writes. More load means more groups, not longer histories.

The counters ignore the order between a spare write's call and other operations. Against the full search on 20,000 random short histories, in which a quarter
of the writes were unknown, the reduced one accepted all 13,364 legal ones and rejected 6,613 of the 6,636 illegal ones.

A job's snapshot spans keys, so it cannot be checked key by key, and one search over all keys would not end. Each key's history instead bounds when it can have held its
pinned value, and the bounds must intersect. That is necessary and not sufficient, and it caught the mutant without a barrier.

## Losing unsynced data

SIGKILL leaves the page cache, so a removed sync is invisible to it. An in-process cluster on the crashable file system has no pauses and no real processes.
A mutant that acknowledges before it writes would test the checker and not the product. So an overlay wraps the file system in one that keeps unsynced log and
segment writes in the process's memory. The soak uses it for the unmodified code too, which makes every kill a power loss for those files.

## Mutants

Eight of the first ten were caught in their first run of three faults. `no-result-condition` and `no-snapshot-barrier` needed the second run, of six.
The former was caught through the job's own count of its result rows, which failed the job.

The three lease mutants at first survived several runs. The guess was that gateways hedge around a paused holder, which led to `cut-metadata`.
They survived that too. The cause was that leases and commit notices were then off by default, so eight passing runs that were meant to test them had not.
Only the mutants revealed that. With leases on, each of the three was caught in its first run, and the first three runs of the real code showed the stall above.

## Second check, with every latency step on

Another model that wrote none of the system compared the docs with the checks and repeated the soak, with `--timing`, leases, commit notices
and parallel commit. These are all its runs, and each passed. The load average was 170 to 360 for the first three, and about 40 to 50 for the last two.

| Product code | Seed | Bucket | Faults | Operations | Jobs |
| --- | --- | --- | --- | --- | --- |
| d9d61b8 | 9100 | plain | all 37 | 311,880 | 261 |
| d9d61b8 | 9200 | plain | all 37 | 331,678 | 285 |
| ca52132 | 9300 | versioned | all 37 | 256,828 | 297 |
| 3f00d82 | 9400 | plain | 12: site removals, drains, lost and damaged metadata nodes | 130,108 | 178 |
| 240807e | 9500 | plain | all 37 | 393,366 | 404 |
| 240807e | 9600 | versioned | all 37 | 401,139 | 442 |

**Versions.** A read sees only a key's last write, so a lost or repeated write that was overwritten at once is invisible to it. `--versioning`
compares the final list of versions with every write. That makes the whole bucket versioned, which was cheaper than a second bucket in the
history. Doctored histories show that the check can fail; it has no mutant of its own.

**A mutant survived.** `mutants` on ca52132 caught 13 of 14. `no-segment-sync` failed only `availability` and `coverage` in four runs: the soak
probes for service after its final restart, the probe reads recent keys, and a failed probe skipped the final passes. So the run failed, but did not
name the loss. A pass now follows that failure too, and the mutant's first run reported 1,209 of 1,225 keys unreadable.

**The docs claimed too much.** "No request fails" is checked only within the faults that are held, and not at their start. The exceptions for resent writes,
forced removals and a shard's rollback were on other pages or only in this journal. `docs/guarantees.md` now has both.

## On real machines

Six four-core servers and a witness, 20 ms apart, with `history record` on a client machine. Faults: power loss that drops
unsynced writes (of a server, the witness, a site, and everything), pauses, two-way and one-way partitions, and clocks set 3 to 4 minutes ahead.

| Code | Faults | Operations | Jobs | Verdict |
| --- | --- | --- | --- | --- |
| Before parallel commit, with notices and leases off | 47 | 627,661 | 540 | PASS |
| 6ab2e51, all defaults | 161 | 1,438,190 | 1,352 | PASS |

In the second run the faults lasted 1 to 2.5 s and came 1 to 1.5 s apart, so recoveries overlapped, and no cut lasted the 5 s after
which a minority must refuse; the local soak covers that. One error reply of that run took longer than the promised 10 s. Its cause was not found.

## Runs before version 4

These ran on shared AMD EPYC machines: those marked * on commit 7cedf57 and the others on 9ef93dd, both of which precede version 4. None violated a promise.
In version 4, `mutants` detects all 51.

| Run | Seeds | Faults | Operations | Job inputs |
| --- | --- | --- | --- | --- |
| `soak`, without `--timing` | 1 | 40 | 417,356 | 7,734 |
| `soak --busy-writers 200 --large-jobs 8000` with 20 kinds of fault, changed to upload parts concurrently and to count the batched paths* | 1 | 20 | 876,148 | 56,803 |
| `simulate` | 207 | 2,484 | 635,528 | |
| `simulate -- -faults events`* | 90 | 1,080 | 197,761 | |
| `simulate -- -busy-writers 100 -fault-count 4`* | 36 | 144 | 1,235,068 | |
