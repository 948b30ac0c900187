# N259: a 503 of the JSON API took 15 s

**Found by** a model tester, as a lead, and repeated on real processes by a model developer.

**Symptom.** A gateway regained its majority during a change of a user or group, while the other site stayed unreachable.

**Cause.** [N195](n195-steps-had-separate-timeouts.md) gave only S3 requests a shared deadline.

**Fix.** `stat` and the calls for users, keys, groups, grants, quotas and buckets share it too. Submitting, listing, retrying, cancelling and removing jobs count their timeouts from the request's start.
Streams, long polls, shells and changes of the topology are long by design, and keep a timeout for each step.

**Cost.** Such a call gets 503 where it might have succeeded after 10 to 16 s.

**Test.** `TestWaitForTheMapCountsTowardTheTimeoutOfACall`.
