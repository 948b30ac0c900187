# Protocol review

A model that wrote none of the code read `metadata`, `object`, `rpc`, `job`, `consensus` and the blob store's
write paths. It looked for an interleaving, crash, resend, stale cache or disk fault that breaks a promise, and
for hangs and endless retries. Each finding has a test that failed before its fix.

## Findings

| Fault | Before the fix | Test |
| --- | --- | --- |
| A damaged frame of the Raft log ends in an uncommitted entry. | The replica acknowledged index 24 to a leader whose log ended at 13. A write was then confirmed while that site had no running replica. | `TestDamagedUncommittedEntryIsNotAcknowledged` |
| A completion reaches one data site and the witness, and is repeated. | The repetition succeeded while the other site lacked the record. | `TestRepeatedCompletionWaitsForBothSites` |
| The same, for a job's cancellation. | The same. | `TestRepeatedCancellationWaitsForBothSites` |
| A large output waits for its second copy, and the first is lost. | The attempt retried without end, and the status blamed a healthy site. | `TestOutputWhoseOnlyCopyIsLostIsProducedAgain` |
| An output fits on no node (`--map yes`). | The task filled the disks again and again, and the job never ended. | `TestOutputThatFitsOnNoNodeFailsItsTask` |
| The writer of an output's ticket is expired. | The agent resent a commit that could not succeed, until its 30 s timeout. | `TestOutputOfExpiredWriterIsProducedAgain` |
| A disk stalls during a composition or a replication. | The call returned only when the caller gave up. | `TestComposeAndReplicateFailOnAStalledDisk` |

**The log.** Replay skips a damaged frame and restarts the log at the entry before the next record. The library
takes the start of a log as committed, and `handleAppendEntries` answers any earlier append with its commit index,
without comparing terms. The leader accepts a match beyond its own log. The existing damage tests missed this
because they damaged only committed entries. The fix drops a log whose start is above both its commit index and
the database, which the restart rule treats as any lost disk. Skipping such records during replay was rejected by
reasoning: with pipelining nearly every record follows an uncommitted entry, so one bad frame would lose the whole tail.

**Success from a read.** A read needs a majority, and success needs both sites. So any path that answers a
mutation with "already done" must still commit an entry in both. Resent submissions and retries already did, by
their barrier and their failed compare-and-swap.

**Transient is not retryable.** `rpc.IsTransient` means that the outcome is unknown, not that the same call can
succeed. `Writer.CanRetryCommit` now says the latter. An attempt that runs out of space counts toward the task's 8
attempts. The cost is that a cluster which stays full fails tasks, which `job retry` runs again, instead of waiting.

**Stalled disks.** A timeout in proportion to the size would be hours at 40 GB. The node instead syncs a directory
every 3 s during these calls. That was tested with blocked syncs on an in-memory file system only; on a real
device a directory without changes may sync although other I/O hangs.

## Suspicions that proved false

The first was tested, and the others were traced in the code.

- Bytes appended to a large copy could reach a task, since only the recorded size is verified. Opening the copy checks the file's size.
- Commands of one entry share an index, so a pin could see a later write of its own entry. The hold defers that write.
- A resend could contradict a 4xx. Every rejection that is not recorded with its ticket is either a fence, which only rises, or transient.
- A deferred mutation could apply after its copies were collected. Its sequence is checked again when it resumes.
- A revoked attempt could commit the failure of its own kill. Killing the sandbox ends the runner, which is an error and not a result.
- A reducer could see a short input as complete. The attempt is aborted before the pipe is closed.
- A resent submission could dispatch tasks over a second snapshot. Nothing is dispatched before the claim commits.
- A delayed heartbeat reply could confirm a later read, or superseding a heartbeat could lose a read. The library counts
  requests within a term, and an acknowledgement covers only the requests up to its count.
- Resetting a peer's progress could commit with too few voters. The placeholder keeps the majority at 3 or 4 in every step.

## Open, by reasoning only

- A `Writer` chooses its copies once. If a site is removed or added, or a node is drained, while a job's output waits to
  commit, the record names the old copies, and only a later placement scan corrects it.
- `job retry` checks the permission to write the outputs, but not to read the inputs. That is harmless
  only while a user cannot lose the permission to read a bucket.

## Field failures

Of the known ways to lose data that involve no garbage collection, five already had tests: stale reads, a witness that forgets entries,
crashes during apply or a snapshot, races of create-only writes and failed syncs. Two tests were missing, and passed when they were
added: listings after a rejoin (`TestListingsAfterARejoinOmitDeletedKeys`), and no repeated task while writes are refused
(`TestMetadataOutageExpiresNoTask`).

# Second review: the latency steps, maintenance and forced recovery

Another model that wrote none of the code read parallel commit, commit notices, read leases and their three Spin models, and then
versioning, `maintenance` and forced recovery. It found no way in which a single fault loses a confirmed write, gives a stale
lookup or applies a rejected one. Each finding has a test that failed before its fix.

## Findings

| Fault | Before the fix | Test |
| --- | --- | --- |
| A staged write's gateway and one of its nodes die. The other node has restarted and lacks its copy. | Only the dead node's removal decides that write, and the scan of its copies waited for the write. Its repair in that shard stopped at that page, and `node remove --force` failed every time. | `TestDeadNodeOfAnUndecidableStagedWriteCanBeRemoved` |
| A storage node restarts, and a gateway first writes to it much later. | The gateway staged on the old incarnation, which cannot refuse. So a restart at any earlier time counted as the second fault above. | `TestGatewayStagesNoIncarnationThatIsKnownToHaveEnded` |
| Every metadata node starts with an empty directory, and the gateways keep running. | A writer registered again with its low-water mark, so all its confirmed copies were orphans: 600 of 600 were deleted, despite the limit of 256. | Since replaced by the tests of [marks](lost-metadata.md) |
| A site is lost, and a replica of the survivor is rolled back, or is down and newer than the chosen log's membership. | A forced removal could lose a confirmed write without a warning. | `TestForcedRemovalWarnsOfEachReplicaThatMayLackConfirmedWrites` |
| A lease holder's machine reboots. | Its boot clock was below its last granted request, so its site had no lease for the rest of the term. Tests share one clock and had missed it. | `TestHolderRegainsLeaseAfterRebootResetsItsClock` |
| A replica restarts with a pending write, and serves a scan's first page before its next entry. | It gave that write's index as the bound for later pages, which a lagging replica could answer without later confirmed writes. The test shows the missing index; the stale page was traced. | `TestLoadedIndexIsPublishedBeforeAnyFurtherEntry` |

**Waiting is a dependency.** Making every scan wait for staged writes is safe, but the scan of a node's copies is itself the way
out of an undecidable one. It now waits for one resolution and then reports the staged copies as referenced. Skipping them was
rejected: the write may have been confirmed, and the removal's preview must count it.

**The reboot.** Forgetting the granted request when the peer is fenced would be unsafe. Incarnations have no order, so the fence may
be spurious, and any old release would then end the live holder's grant at the leader. It is forgotten only once the grant has expired.

## Suspicions that proved false

All were traced in the code, not tested.

- In a lone site the resolver asks for one copy per site, and could verify a write with one. Placement raises that to two.
- The resolver could replace a copy with one in the other site. The deficient site's node is always chosen first.
- A corrupt copy could become absent, and so be refused after its acknowledgement. It stays indexed, and compaction keeps its segment.
- A probe could call an unsynced copy durable after a process crash. Recovery syncs the open segment.
- A resolution has no conflict span. Whatever it executes is already pending, and readers wait for that; the end of a hold conflicts with every key.
- Deleting a version could promote a key into a leased listing unnoticed. The deletion names the key, and blocks even under a listed common prefix.
- A late staged record could apply after its PUT got 404. It has the same bucket generation, so the same fence rejects it.
- A write that is staged before versioning is enabled could destroy a later version. Later writes of its key queue behind it.
- A staged write could enter a deleted bucket, or land on a drained node. The bucket's fence counts pending writes, and scans wait for them or report them.
- A finalization needs only a majority, so a forced recovery could lose it after the predecessor was collected. Collection first commits in both sites.
- A delayed envelope gets its epoch when it is sent, and could carry an old grant or notice. Both are made after the iteration's events and leave in it.
- A lease could outlive a snapshot installation or the holder's removal. The first resets the leader, and a membership entry conflicts with every key.
- `RefreshMap` could be stale under a lease. The control group lists no spans, so it waits for every unapplied entry.
- The barrier's one-commit shortcut could accept a lapsed hold. Every replica starts its timer after the client's, and the margin is a factor of two.

## What the models leave out

Their transitions match the code. None has a scan, which is where two findings were. `leases.pml` has three voters, no membership
change, no reboot of the clock and no notices; `notice.pml` has no leases and no forwarded notice. Those combinations were only traced.
`combined.pml` later checked leases, notices, the forwarded notice and one restart together: 4.7 million states with an empty disk, and 4.3 million with `-DINTACT_RESTART`, which the test does not run. It has no clocks, no second restart and no membership change.

## Open, by reasoning only

- An undecidable staged write blocks its key, the listings and snapshots that cover it, and its shard's fsck and audit, until the silent node returns or is removed.
- A forced removal warns and proceeds. It cannot tell an intact restart from a rollback, so it warns of both.

# Third review: the known gaps, and changed tests

A third model closed the gaps that the journal listed as open. Each has a test that failed before its fix.

| Fault | Before the fix | Test |
| --- | --- | --- |
| A probed peer restarts too ([restart rule](restart-rule.md)). | Its old reply completed the probe. | `TestProbeDiscardsRepliesOfEndedIncarnations` |
| A replica learns a peer's incarnations in reverse order. | It passed on only the old one. | `TestOlderIncarnationDoesNotHideARestart` |
| Every metadata node starts empty. | 6 of 6 copies were deleted. | Since replaced by the tests of [marks](lost-metadata.md) |
| A site is silent, a write is finalized unverified, and its node is lost. | The key was unreadable. | `TestUnverifiedWriteSurvivesTheLossOfItsNode`, `TestWriteWithOneCopyDoesNotReplaceItsPredecessor` |
| A submission is resent after its bucket was deleted, or a retry after its first job was removed. | An error, although the job had started. | `testToken`, `testFailureAndRetry` |
| PutBucketVersioning fails between the map and the fence. | The state read Enabled, and a stale gateway destroyed the old version. | `TestReportedVersioningIsInForce` |
| A task maps a file, closes it and deletes it. | It passed its disk limit and the reserve, with cgroups too: the reserve applied only to visible scratch space. | `TestDeletedMappedFilesCountAsDisk`, `TestDeletedMappedFilesLeaveTheReserve` |

**Marks.** A shard identity that stores record has a first contact, at which a store would adopt an empty shard. So the
evidence is kept in the shard, and written only while the shard knows the writer of every copy on that disk. It is keyed by a random
disk ID and not by the node, because the storage nodes may have started empty as well and get their volumes back first.
The price is a leak: a disk that holds an unregistered writer's orphan before its first mark never collects such orphans in that shard.

## Changed tests, second reading

| Test | Was the old one wrong? | As strict? |
| --- | --- | --- |
| `TestLivenessWorksWithoutMajority` | Yes: a cached map may lag. | Yes, it still compares the exact version. |
| `TestWithoutMajorityNothingIsReportedAbsent` | Yes: under a lease, BucketNotEmpty is right. | No DeleteBucket ran under a lease any more. That of an empty bucket now does, and must get 503. |
| `testFailureAndRetry` | Yes: 11 tasks had to end within 2 s, which asserts speed. | It no longer had a job time out or a retry raise the timeout. `testTimeoutAndRetry` does, with one task. |
| `TestKilledNodeIsRetriedOnTheOtherCopy` | Yes, since saturated holders may use temporary copies. | It would have passed with no task on a holder. Now most must be, and some of the killed node's inputs on their other copy. |
| `writeOnce` and `requireEqualState` in `consensus` | Yes: a resent increment may count twice. | Yes: counts stay exact, the proposal may not fail, and the comparison only waits longer. |
| The write benchmark's `OnResend` | Yes: an attempt of unknown outcome may apply late. | As far as a client can tell. Only a resent write of the same key is accepted, never after a failed dial, and each case is logged. It cannot tell that from the loss of the later write. |

## Open, by reasoning only

- If all replicas of a shard are rolled back, its marks and writers survive, and later copies are collected as orphans.
- A shard that loses its state between a node's check and its first mark, one request later, is marked wrongly.
- A deleted file whose only descriptor is in transit on a Unix socket escapes the disk limit and the reserve.

# Review of the host's cycle, the shared connection and the marks

A model that wrote none of the code read the changes of [host-cycle.md](host-cycle.md) and [slow-hosts.md](slow-hosts.md), the earlier resolution of staged
writes, the marks over a change of term, and the partial decoding of listings. It found no lost write, stale read, wrong deletion or deadlock.

## Findings

| Fault | Before the fix | Test |
| --- | --- | --- |
| A new cluster lacks one metadata node, which the control group does not need. A PUT stores its copies and gets 503. Then the storage nodes restart. | A copy without a mark counted as proof that its shard had existed. So the shard reported lost metadata at its first start, until a restore. | `TestRestartsBeforeAndAfterTheFirstStartOfAShardReportNoLoss` |
| A follower restarts, two of its packets change order, and one of its previous incarnation arrives between them. | The leader remembered one incarnation's sequence, and appended the overtaken batch. Its proposer had resent it, so its commands were applied twice. | `TestProposalOfAnotherIncarnationDoesNotAdmitAnOvertakenOne` |
| A mark reaches rolled-back groups after their election, which has repeated the mark's term. | Each replica waited 300 ms for the entry, one group after the other, while they served their old state. After five the report's deadline had passed. The test shows the wait; the rest was traced. | `TestReplicaWaitsOnlyForAMarkOfItsOwnHistory` |

**Reordering.** The review first dismissed the repeated batch as too rare, and eight runs of 30 crashes with a quarter of all packets up to 300 ms late seemed to agree.
But their check compared a counter with the number of proposals, and every failed proposal hides one repetition. With two crashes it failed in 3 of 224 runs.
A temporary check of unique commands in the applier then counted 407 repetitions over all replicas in 600 crashes, and none after the fix.
`TestReorderedPacketsKeepTheHistoryLinearizable` keeps the workload. A shard's tickets would have absorbed a repeated mutation; the rule of `propose.go` was broken all the same.

**The first start.** The first bucket now follows a read of every shard, so the proof is true. The other option was to trust a mark file that lists no
mark of the shard. That would also have silenced a true alarm, from a node that stored confirmed copies and crashed before its first mark.

**Wiping a cluster.** A script that emptied and restarted each node by itself also ended in lost metadata. That alarm is right. Either an old node reports its marks to the empty
replicas, or an emptied node takes marks from the old groups and saves them. A mark is otherwise an entry that a majority has synced, and a probe hears a majority.
The replicas pass a mark on among themselves, so it outlives its holder: stop every node before emptying any.

## Suspicions that proved false

The first three were tested, and the others were traced in the code.

- A reordered offer or reply could revive a lease. A grant for a request before the last release is void, and the reordered runs had no stale read.
- A stalled applier could keep the others from their slot, or their tasks could change order (`TestBackgroundApplierWaitsForASlotOnlyBriefly`).
- A partial write of the loop could be overtaken, or block it. `TestSendTogetherNeitherBlocksNorReorders` already covered that.
- A cycle could acknowledge an entry whose record still waits for the next sync. Votes and acknowledgements are callbacks of that record, and later ones queue behind it.
- A delayed envelope could carry a notice or a grant under a later epoch. Both are still made only in an iteration that sends them.
- A holder could acknowledge an entry that its readers do not see yet. It publishes the entry at least one iteration before the sync ends.
- An applier's report could be left without a wake-up. A round that never completes delays it until the next cycle or tick.
- A dead dialer's connection could swallow packets for good. It is used for one second after its last packet, and a restarted dialer's first probe replaces it.
- A standby's late acknowledgements could keep it from ever counting as caught up. A heartbeat's response takes them along, and a transfer tries at every heartbeat.
- If all hosts are slow, or two disagree about a third, leaders could circle. Equal penalties keep the order, a slow host gets no transfer, and each leader backs off.
- A probe that ends after 300 ms could abort a confirmed write. Silence never aborts; only a refusal does, or the answer of every store.
- A gateway could pair a confirmed index with the wrong nonce. A nonce is reported only with its own term, and precedes that term's proposals.
- Two resolvers could each remove the copy that the other keeps. The shard removes a spare only while the record has every kept copy.
- A job's output that is no longer hedged could wait for a stalled disk without end. That store fails its requests after 3 s, and is then replaced.
- A listing's caller could need the blob's ID, or a row of the release its stored key. None reads the ID, and the row's key is the same.

## Open, by reasoning only

- During a cut between the data sites every remote store is suspect, so a relay has 300 ms. If the witness is further away, or must dial first, a write that was
  staged at the cut and got 503 can be finalized as unverified instead of aborted.
- The host with the higher ID no longer pings the other for its Raft packets. Without calls of its own, it suspects a paused peer a second later.
