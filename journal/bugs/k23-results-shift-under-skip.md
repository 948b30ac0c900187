# K23: a running job's results shift under `skip=N`

**Found by** the project's own review.

**Symptom.** A stream that is resumed with `skip=N` can repeat a result, and omit one that was committed meanwhile. That of an ended job cannot.

**Cause.** Results are in input order, and tasks end in any order.

**Fix.** `skip` gets 409 while the job runs. That alone is not enough, because the job may end between two requests. So the first listing of a running job sets a flag in its record, and `skip` stays refused after the end.
A client that detects shifts, as the Go client does, sends `allow_shift=true`, and neither sets the flag nor is refused. Listing only up to the first unfinished input would hide early failures, and the shards have no common order of commits.

**Cost.** A second read of the record for a request without `allow_shift`, and one write for each job.

**Test.** `TestResultsAreNotResumedAfterAListingWithGaps`.
