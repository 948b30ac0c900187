# K20: a job stayed `succeeded` after a restore

**Found by** the project's own review.

**Symptom.** A restore of some shards undid a job's results, and its status still said `succeeded`.

**Cause.** The record lies in one shard and the results in all, and nothing compared them after the end.

**Fix.** A request for a succeeded job's status counts its results, and turns the job into `failed` if any is missing. A gateway that has served a restore does so for all jobs, which corrects the listing.

**Cost.** The status of a succeeded job reads every shard, and gets 503 while one has no majority.

**Test.** `TestSucceededJobFailsOnceItsResultsAreLost`.
