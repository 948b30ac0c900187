# K23: a running job's results shift under `skip=N`

**Found by** the project's own review.

**Symptom.** A stream that is resumed with `skip=N` can repeat a result, and omit one that was committed meanwhile. That of an ended job cannot.

**Cause.** Results are in input order, and tasks end in any order.

**Still open.** Each option was only reasoned about, and breaks documented programs. Refusing `skip` for a running job breaks the documented resumption, which repeats one result and checks it, as the Go client does.
Listing only up to the first unfinished input hides early failures. The shards have no common order of commits to list by.

**Test.** `TestKnownBugResultsOfARunningJobShift`.
