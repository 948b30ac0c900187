# N104: a load balancer's duplicate got QuotaExceeded against itself

**Found by** a model tester of the fixes.

**Symptom.** The duplicate of an applied PUT or part got 403.

**Cause.** Only retries and copies asked the shard for an earlier outcome before a refusal.

**Fix.** Every attempt with an ID asks before it is refused for the quota, which costs that refusal one commit.

**Test.** `TestAPI/resend_at_the_quota`.
