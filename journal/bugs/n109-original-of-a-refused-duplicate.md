# N109: a request applied after its duplicate had been refused

**Found by** a model tester of request histories.

**Symptom.** A proxy's duplicate got 404 `NoSuchBucket`, 409 `BucketNotEmpty` or 400 `InvalidPart`. The delayed original then replaced a confirmed PUT, or deleted the bucket.

**Cause.** A gateway fenced its own refusals only for attempts above the first, and the control group voided only lower numbers.

**Fix.** Every attempt with an ID is fenced before a refusal that depends on state. The row of a refused change of the map also voids its own number.
DeleteBucket stores that row before it cancels a deletion that has begun. The rejection of a job submission had the same gap.

**Cost.** A write to an absent bucket costs a commit in each shard, and gets 503 instead of 404 while the sites are apart. A refused completion or DeleteBucket costs one more commit, and a rejected submission a commit and a row.

**Test.** `TestAPI/refused_duplicates` and `TestRejectionVoidsEarlierAttemptsOfASubmission`.
