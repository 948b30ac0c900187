# N911: a write was confirmed into a bucket that a restore had removed

**Found by** a model tester of the operator's tools.

**Symptom.** A PUT that began before a restore got 200 after it, and its key gave 404. Salvage skipped it, because a record referenced it.

**Cause.** A request resolves its bucket once. The bucket was newer than the backup, and a shard accepts any bucket that it has not fenced.

**Fix.** If every group returns to the backup, each shard fences all buckets that the gateways know, in the rows that it starts from. Those that the backup has get a new generation, so their requests continue.
A minimum generation for all buckets was rejected: it would be unknown until the control group is restored, and nothing could lift it after a failed restore.

**Cost.** A bucket that no reachable gateway knows is not fenced, nor one that an earlier restore has removed during the same request.

**Test.** `TestRollbackFailsAWriteInFlightToABucketThatItRemoves`.
