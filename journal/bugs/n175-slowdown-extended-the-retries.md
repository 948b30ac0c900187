# N175: the backoff after SlowDown extended the retry timeout

**Found by** a model tester, as a lead.

**Symptom.** Against an overloaded gateway, a command failed after up to 28 s instead of the documented 20 s.

**Cause.** The client checked the timeout before a delay of up to 8 s.

**Fix.** The delay ends at the timeout, or after 1 s if that is later, as the other backoffs do. The number of attempts does not grow.

**Test.** `TestSlowDownDoesNotExtendTheRetryTimeout`.
