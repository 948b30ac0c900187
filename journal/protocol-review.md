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
- A resent submission resolves its buckets before it looks for its job, so it is rejected if one was deleted meanwhile, although the job runs.

## Field failures

Of the data-loss cases that need no garbage collection, stale reads (4), a forgetful witness (5), apply and
snapshot crashes (6), create-only races (11) and failed syncs (13) already had tests. Two halves were missing, and
passed when they were added: listings after a rejoin (10, `TestListingsAfterARejoinOmitDeletedKeys`), and no
repeated task while writes are refused (12, `TestMetadataOutageExpiresNoTask`).
