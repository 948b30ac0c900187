# N217: after a restore, lifecycle rules could delete a version that had been current

**Found by** a model tester of the operator's tools, by reading the code. It was not run on real processes, because an expiry takes over a day.

**Symptom.** A version is noncurrent in the backup, and its owner then makes it current by deleting the delete marker. A later restore undoes that, and the first lifecycle pass deletes the version and its bytes.

**Cause.** The restored row has its old date.

**Fix.** A restore clears the shard's clock record. The next record then ends a [gap](k9-early-expiry.md) that covers all earlier dates, so the owner has the rule's full period to repeat the change.

**Cost.** In a restored shard, the rules keep every earlier version and upload for one more period.

**Test.** `TestExpiryCountsFromTheFirstClockRecordAfterARestore`, with `TestWriterWhoseClockIsBehindCannotAdvanceAnExpiry` for the effect of a gap.
