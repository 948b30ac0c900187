# N377: a wrong clock voided a retry

**Problem.** A scheduler rejects a submission that has been unfinished for 10 minutes. It compared its own wall clock with the gateway's time in the record,
so with 10 minutes between them it rejected any submission or retry that a scan met in progress. The user was told that the token had expired.

**Fix.** The scheduler also requires that its own scans have found the record, or the unreferenced snapshot, for 10 minutes by its monotonic clock.
Shard time would have survived a change of scheduler, but needs a new field in the record. The cost is that a new scheduler keeps abandoned pins up to 10 minutes longer.

**Test.** `TestRetryFromAGatewayWithASlowClockIsNotVoided`, `TestAgeCountsConsecutiveScans`.
