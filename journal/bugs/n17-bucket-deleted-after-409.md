# N17: a bucket was deleted after DeleteBucket had got 409

**Found by** a model tester of request histories.

**Symptom.** A later request deleted the bucket and its open uploads.

**Cause.** The first attempt had marked the bucket as being deleted. The retry refused without clearing the mark, and any request that meets the shards' fence finishes a marked deletion.

**Fix.** A refusal first reads a fresh map and cancels a deletion that has begun. It costs one read of the control group.

**Test.** `TestRefusedDeletionCancelsAnUnfinishedOne`.
