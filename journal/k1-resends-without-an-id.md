# K1: a resend without an invocation ID is a new write (open)

**Found by** a model's review, and reproduced by a model tester of request histories.

**Symptom.** The delayed first request of rclone, s5cmd or curl replaces a later confirmed write.

**Cause.** Such a request is byte for byte a new write from a client whose clock is behind, which S3 accepts for 15 minutes. A resend after a lost reply is byte for byte a second write.

**Fix.** None can be complete. [N10](n10-prolonged-write-had-no-deadline.md) restores the bound of 10 s inside a gateway. One narrowing was designed and not built: keep the signing time and
sender of each replaced version, and answer 503 to a request whose identical, later-signed twin has been applied and replaced.

**Test.** `TestKnownBugDelayedWriteWithoutAnInvocationID`.
