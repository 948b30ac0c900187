# N86: a retried part got QuotaExceeded against its first attempt

**Found by** a model tester of the core.

**Symptom.** Under a quota of 10 MB, the retry of a stored part of 6 MB got 403.

**Cause.** A part's first attempt left no record of its invocation.

**Fix.** That of [K2](k2-retries-applied-twice.md): a part stores a fence, which turns the refusal into its result.

**Test.** `TestAPI/resend_at_the_quota`.
