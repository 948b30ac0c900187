# Intermittent test failures

## Problem

One test failed once in CI and never on the development machine, and three others had failed by chance in earlier full runs. The suite has
about 700 tests and costs about 3,000 CPU seconds, so repeating it cannot find a failure that occurs in one run of fifty.

## Methods

All ran on a machine that other work kept at a load average of 25 to 300. The delays were patched into a scratch copy, and are not in the repository.

| Method | Found |
| --- | --- |
| Repeating whole packages, shuffled, with `GOMAXPROCS` from 2 to 32 | The console's reload; the surplus copy in a salvage |
| Random delays in the system: up to 20 ms before 2.5% of packets, log writes, blob syncs and apply batches, and up to 250 ms before one in 4,000 | The control group's mark; the witness's election; the removed holder; a spare copy that stayed |
| Random delays of up to 400 ms in the test's goroutine, at its assertions | The console's scroll position |
| Four idle cores, with the data directories on tmpfs | A lease that outlasts its reader; the quota. Reproduced the control group's mark |
| Repeating only the two steps that a failure suspects | Reproduced the stale scan in seconds |
| Reading most tests that start a cluster | Two more stale reads; three faults that raced a task's `sleep` |
| The whole suite without root on two cores | A write to a read-only copy; a package that needed more than the default timeout |

A wrong guess: that load reproduces every race. The rollback test failed once under load, and then two shortened forms of it passed 568 times under load. The suspected cause was
right, but it needs a *fast* machine: the test must finish its writes between two renewals of a mark. On idle cores and tmpfs it failed 20 times in at most 150 runs.

## A gap in the marks

`TestRolledBackMetadataStopsAndARestoreKeepsNewerCopies` found no bucket right after creating it. A gateway's mark covered the entries that it had confirmed in the
shards, but not in the control group. A rollback before the next renewal, at most 0.6 s later, went unnoticed. The gateway kept a map with a higher version than the
group's, ignored the group's next changes, and the next bucket got the lost one's ID.

| Option | Verdict |
| --- | --- |
| Let the test wait for the mark | It hides a gap in the guarantee, which excuses only the writes of gateways that have crashed |
| Halt the group if a node's map version exceeds that of a linearizable read | A second mechanism, which misses the loss once other commands have reached that version |
| Return the confirmed entry with each map change, as the shards do | Chosen. 0 failures in 120 runs on the idle cores |

The test is unchanged. `TestGatewayNoticesTheLossOfAMapChangeThatItHasJustConfirmed` forces the order; without the fix it failed 6 times in 6.

## A quota that one gateway exceeded

`TestStorageQuota` once had six writes accepted where five fit. A gateway counts its own writes until it has read the shards' counters. That read waits 250 ms for staged
writes and then answered without them, so a confirmed write whose finalization was late counted nowhere. A longer wait would let one undecidable write block every write under a
quota. The answer now adds the sizes of the writes that are still staged. The test is unchanged, and `TestUsageHasTheBytesOfAnUndecidedStagedWrite` forces the case.

## A spare copy that stayed

`TestSurvivingSiteResolvesAlone` timed out in about one run of 15 under load, because a spare copy that another replica had added during a resolution was never removed. The resolver now removes it.

## A fault of the console

`TestConsoleNavigatesLongListsAndKeepsItsState` once came back to a list at the top instead of its saved position. The history entry changes before the `hashchange` event,
and a scroll timer that runs between the two stores the previous view's position in it. The console now saves a position only for the view that it shows, and the test forces that order.

## Changed tests

| Test | Failure and cause | Change, and why it is as strict |
| --- | --- | --- |
| `isPinned` in `internal/job`: abandoned submission, retention, expiry by snapshot | The failure in CI. A scan at a pin's index needs no quorum, so a replica that has not applied the release answers it: 12% of 11,600 scans right after a release, and none of 11,600 linearizable ones. That answer is the pinned state, so jobs are unaffected | It keeps that scan and adds a linearizable one. "Pinned" needs both, and "released" is still asserted without a wait |
| `TestSnapshotRetainsMatchingVersionsOnly`, `TestRepairCoversEveryKindOfOwner` | The same kind, found by reading | `LocatePinnedObject`, the linearizable form of the same query |
| The console's tests | `chromedp.Reload` returned before the document had a body. A check within a wait threw, which failed the test | A wait reports exceptions to itself, and `reloadPage` waits for the new document, so no check can pass on the old one |
| `TestWitnessConfirmsNoWriteWhileDataSitesAreApart` | The leader crashed before its deferred append had reached the witness, which then could not win. The scenario never began | The witness proposes the write, after the last transfer of leadership. The counts are as exact as before |
| `TestRestartedOrRemovedHolderHasNoLease` | It waited for the witness to apply the removal. The leader had not, so the holder got the write and answered with the current value | It waits for all remaining voters |
| `TestApplyFailureOnAllReplicasNeverServesEmptyState` | A replica that applies late sent a snapshot, which rightly replaced the discarded database for a moment | It waits for the final state: the replica recovers, and the discarded database is on disk |
| `TestMetadataOutageExpiresNoTask`, `TestLongTaskIsNotRepeatedForASuccessor`, `TestOutputOfExpiredWriterIsProducedAgain` | Each had 2 to 3 s to inject its fault before its job ended, and killing a leader takes 0.5 s and a flush. This is a possible cause of the first one's [single failure](fault-review.md), which did not recur | A task waits for a file that the test creates after the fault. No assertion changed |
| `TestComposeOnDisk` | A reader ends its lease in the background, so a deleted copy kept its files for a moment | It waits for the leases before the deletion, whose effect is still asserted without a wait |
| `TestLeasesOutliveSlowClients`, `TestUncommittedWritesAreRemoved` | The first once lost its lease of 1 s, in a run whose setup alone took 3 s. Starvation is the likely cause; it was not reproduced | Neither runs beside the package's CPU-bound tests. No limit changed, so a stall of the whole process for 1 s still fails them |
| The test of salvage | Twice, a hedged write of the fixture left a surplus copy, which salvage rightly recovered | One storage node in each site, so no write is hedged |
| `TestRemovalOfTheLastHolderNeedsConsent` | Without root, it could not damage a read-only copy | It makes the file writable first |

## Duration

`test/topology` mostly waits: its tests take 720 s in all, at 0.8 cores each. A machine with fewer than 16 cores ran one at a time, which exceeds the 10 minutes of `go test`.
A cluster without tasks now counts as half, and the documented command has `-timeout 30m`. No test was shortened. The package takes 369 s on two cores.

## A command that was never interpreted

`TestInterpreterLeavesNoMemoryToTheNextTask` failed in a CI run on an overloaded machine. The interpreter is tried only after bash has run the command in under 100 ms of
CPU time, and there its six monitored `zcat` calls took 146 to 169 ms. `startsBash` now first runs the command on an empty input, at which it ends at once.

## Too many clusters at once

While the hypervisor withheld about 60% of the CPU time, 30 tests of `internal/object` failed together, with clusters that did not start or stop in time. Go runs one parallel test for each core
in each of six packages, and each of those tests starts a cluster. `.ci/run` now allows 10 in a package on 32 cores. No test's limit changed, so a slow enough machine still fails them.

`TestJobSurvivesFullRestart` timed out once on two cores, beside `test/model`. Tasks run only on an idle core, which is the probable cause: the test took 26 s alone and 60 s beside Spin,
and passed 21 of 21 further runs. Spin now uses half the cores, and the test takes 41 s beside it.

## A lock in a forked child

`TestToolMismatchLeavesNoStagedFiles` once could not restart a node, because its data directory was still locked. The nodes of such a test share a process, and any child of it holds every descriptor
between fork and exec. That is the probable cause. A node now unlocks before it closes; `TestCopiedDescriptorDoesNotKeepTheLock` forces the case.

In the same run, at a load average of 240, the machine's disk stalled for over 10 s. Two tests got `no majority` at that moment, and two others could not stop their nodes in time. They are unchanged.

## A removed node's exit between two checks

`TestNodesJoinAndRestartAfterAllInitialMetadataNodesAreReplaced` once failed in `dev up`, which asked whether a node had exited as removed, and then whether it had exited at all.
An exit between the two counted as a failure. The order is now reversed. The test is unchanged, and none forces the race.

## Ready by the previous process's heartbeats

`TestUploadUsesANodeThatRestartedDuringIt` once got 503, with `no handshake within 5s`. The logs show that the restarted storage node took 6 s to start, and that `dev up`
had returned before: the node's port was open, and the gateways still counted the killed process as live. The upload thus ended while its site had no storage node, and 503 was right.
`dev up` now also asks each node's own probe. The test is unchanged. In that run only the storage nodes started slowly, in 8 and 11 s against 0.7 s for the others, which points at their trial sandbox.

## A runner of the lowest weight that blocks every mount

In one CI run, storage nodes took 6 to 11 s to start, and other roles 0.7 s. Samples of the kernel's stacks later showed dozens of processes waiting for `namespace_sem`, at a load average of 245 with half the cores idle.
Every mount of the machine takes that lock, and so does the start of each Go program, which reads `/proc/self/mountinfo`. The kernel reserves it for its first waiter, and a waiter of the lowest weight needs
seconds to get a busy core. Runners built their root in the launcher's autogroup of nice 19, mounted the job's files in their cgroup, and destroyed their mount namespace in it.

With cgroups, the launcher now keeps its weight. With v1 a runner joins the CPU cgroup after its mounts, and since Linux 6.11 the node holds the last reference to the namespace.
The three were measured only together: 16 sandboxes, eight at a time, on four cores with six busy loops, on a loaded machine.

| Two alternating runs | Before | After |
| --- | --- | --- |
| Time to create and close them | 11.4 and 20.4 s | 5.2 and 6.1 s |
| Longest read of `mountinfo` in another process | 1.8 and 3.8 s | 0.25 and 0.46 s |

The set-up of a sandbox now competes with other work at the normal weight, as it always did under systemd, where autogroups do not apply. A task with an input on disk still mounts it at the lowest weight,
and so does all of a node without cgroups. Raising the weight for those would cost a move between cgroups for each task.

## A written file in a forked child

`TestNodesFetchTheDefaultImageOnce` once saw a node fetch its image twice. A child between fork and exec held the descriptor of an unpacked file, whose `IN_CLOSE_WRITE` came after the watches had been set.
With eight goroutines that start programs, 29 of 60 images counted as damaged. The same copy makes the execution of an image's file or an asset fail with `ETXTBSY`.

| Option | Result |
| --- | --- |
| Ignore `IN_CLOSE_WRITE` | Leaves `ETXTBSY` |
| Hold `syscall.ForkLock` while the file is open | A download would block every fork |
| Take `ForkLock` once after the close | The parent of a `vfork` resumes before the child has closed its descriptors |
| Lock the file, close it, and wait for the lock through a second descriptor (`writtenfile.Close`) | Chosen. Four more system calls for each file |

`TestForksDuringTheUnpackingDamageNoImage` failed 5 times in 5 without it.

## A reuse that depended on the host

Four soaks had no job with a reused result. `perf record` links the profiled programs of `/usr` into its cache, which changes their ctime, and so rightly prevents any reuse on the host; so does the installation of a package.
Both ran on that day, which makes them the probable cause. One client's jobs now run in an image until one has reused a result, and then on the host. Other tests of reuse still need an unchanged `/usr`: use `perf record -N` beside them.

## Tests that raced a sleep or shared a timeout

| Test | Cause | Change, and why it is as strict |
| --- | --- | --- |
| `TestBlobWithoutAGoodCopyIsAnErrorAndIsKept` and three more that flip bits | Both recorded failures were a wrong guess at a race: they ran before the test's damage exceeded the parity. But the first scrub can repair one flipped bit before the next | They wait for that scrub's end. Two had slept for 2 s |
| `TestOverlappingSnapshotsAreInstantsAndStarveNoWriter` | The check of the snapshots had what the writers left of 60 s. Six copies on four busy cores took up to 27 s to write and 4 s to check | The writers' timeout is unchanged, and the check has its own |
| Two tests of queued jobs, `TestMaxTasksBoundsTheRunningTasks` | By reading: they needed a task to outlast the test's next step, or to overlap another | The task waits for a file. No assertion changed |
| Three tests of the sandbox in which a task must end within 3 or 4 s | By reading: the task had the lowest weight | It has the normal one. No limit changed |
| `TestAsOrdinaryUser` | It ignored `-parallel`, and so ran one test for each core | It passes on `-parallel` and `-timeout` |
| The Python client's test of a retry | By reading: one input had to end within the 2 s that the other exceeded | A disk limit fails that input |
| `TestClientsOverHTTP` and its TLS form | A deadlock on four cores with `-parallel 3`: their parallel subtests waited for a slot, and every slot had a test that waited for room for its cluster | The subtests run in goroutines, all at once |

## An audit that trimmed a staged file

`TestReservations` once found a file lost that it had just staged with two copies in each site. The cause was found by reading, and not reproduced: the test's change of the bucket starts an audit,
which counted the staged file's copies by the hidden bucket that holds it, and removed two as surplus. Its task would have run again. A staged file now keeps as many as it has in each site. The test is unchanged.

## A full run on a saturated machine

Eleven tests failed in a run during which other work left no idle time for minutes, and the hypervisor withheld a fifth of it.

| Test | Cause | Change, and why it is as strict |
| --- | --- | --- |
| Five tests of staged writes | Their set-up required a chain to be attested, which a near node rightly prevents if it takes over half the hedge delay | The set-up waits for that node. The test of a silent node keeps the real timeout |
| `TestPlanOfASiteReturnLeavesOutGarbage` | A hedged write left a surplus copy. With the hedge delay patched to 1 ms, it failed again | One node of each site runs during the writes. The counts are unchanged |
| `TestJobsOnAHealthyCluster` | A retry reused nothing. Chromium, started outside the suite as root, had created `/usr/lib/chromium/extensions` in those minutes | None: the product is right |
| `TestMetadataOutageExpiresNoTask` | K40: eight retries before the outage | It no longer runs beside the package's other tests, which makes the stall rarer and not impossible |
| Three more tests of jobs | A metadata request exceeded its deadline | None |

With that delay of 1 ms, the present tests of `maintenance`, `object`, `node`, `cli`, `client` and both gateways passed, so they do not appear to depend on the absence of hedges.
`TestCohortLacksSpace` also timed out once on four busy cores: one wait of 60 s covered a task's 30 s without space and its seven further attempts. Each now has its own wait.
Eight internal packages ran with `-race`: five passed, `cluster` and `metadata` had one timeout each, and `blob` was stopped after five minutes. None reported a race.

## Fewer clusters at once, again

With six packages of ten tests each, the suite alone raised the load average above 200 on 32 cores, and beside other work three tests missed a metadata deadline. `.ci/run` now runs five packages of seven.
No test's limit changed. Whether that prevents those failures was not measured.

## Loosened tests, restored

A second reader found three of the changes above looser in time, and two narrower. None of the five had a fault of the system behind it that could be found. The figures are from four busy cores.

| Test | Restored | Evidence |
| --- | --- | --- |
| `TestCohortLacksSpace` | One wait for the group's attempts | The diagnosis was wrong: the 30 s are the file's, which already had its own wait. Beside 18 other clusters, the eight attempts took 16 to 18 s of their 60. The one timeout is unexplained |
| `TestOverlappingSnapshotsAreInstantsAndStarveNoWriter` | One timeout for the writes and the check | It takes 5 s of 60 |
| `TestAsOrdinaryUser` | Its 5 minutes. It still passes on `-parallel` | It takes 103 s |
| Three tests of the sandbox | The lowest priority, which tasks have in the product | They had been changed by reading, not after a failure |
| The soak | A reuse on the host. A second client must reuse in an image | A host whose programs change during the run rightly fails it, and the message now says so |

## Two single failures of fault tests

Neither log was kept, so these are causes that reproduce a failure, not proof that they caused the first one.

| Test | Method | Cause | Change |
| --- | --- | --- | --- |
| `TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage` | 12 copies on four cores passed 139 of 139 runs. With 16, each stopped at random for up to 0.9 s, 8 of 114 failed | A hedged write left a third or fourth copy, and the nodes rightly kept it | Each site has one node during that write. 0 of 98 such runs failed |
| `TestStorageNodeKilledMidJob` | The node runs a tenth of the time before the job: 2 of 2 failed | A slow node gets no task, so its kill causes no retry | The test kills a node that runs tasks. 2 of 2 such runs passed |
| The same | Seven clusters and four simulations on four cores: 4 of 14 failed | The job took over 2 minutes. Its tasks were starved: even killed ones needed over 2 s to exit | None, as for K40. The failure now prints the job's last status |

`simulate` and `mutants` also ran `TestLargeJob` in each process. On busy cores that took half of a mutant's 40 s, and hid a detection. They now run only the seeds.

## An attempt after the caller had gone

`TestEarlyHedgeTriesOneOtherReplicaDuringWaitForCredit` failed 35 of 300 runs, in simulated time. The end of a request's context fails its first attempt, and that failure makes the next one due at once.
Go's `select` chooses among ready cases at random, so one time in eight the router started an attempt that nobody waited for. The fault was the router's, which now checks the context first.

## Four failures by chance

| Test | Cause | Change |
| --- | --- | --- |
| `TestKnownBugTransientDamageOfAnInputPasses` | The node's first scrub [corrected the damage](bugs/n257-input-damaged-after-its-check.md) before the task read it | The test disables maintenance |
| `TestBatchLeavesADamagedInputToItsOwnRun` | On a busy machine the batch ended by its 100 ms before it reached the damaged input | The test continues the batch, as a node does, and still requires exactly one result |
| `TestEveryWayToReadAnInputIsObserved` | A bug of the product: [N1171](bugs/n1171-reads-of-an-undumpable-orphan.md) | Fixed, with a case that forces the order |
| `TestAsOrdinaryUser` | It repeats a whole package, and gave that 5 minutes. While a hypervisor took a third of the cores or more, the tests were still advancing at that limit | The repetition gets the time that its parent has left. No test's own limit has changed |
