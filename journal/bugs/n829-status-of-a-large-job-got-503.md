# N829: the status of a job got 503 while its inputs were listed

**Found by** a model tester of limits.

**Symptom.** `job status` of a job with 2,000,000 inputs failed or blocked until the listing had ended.

**Cause.** The scheduler answered only once it knew the count, or its listing had paused. The gateway then listed all inputs itself, and failed after 5 s.

**Fix.** After 3 s of listing the scheduler answers with `input_count_is_lower_bound`, and stores that count. Without a scheduler, the gateway counts only if no count is stored, for at most 3 s, and then gives a lower bound too.

**Cost.** A job of any size has a lower bound as its count while its listing is slow.

**Tests.** `TestStatusDoesNotWaitForASlowListing` and `TestStatusOfALargeJobNeedsNoScheduler`.
