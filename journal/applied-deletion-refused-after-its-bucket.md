# An applied deletion got 404 after its bucket was deleted

**Found by** a model tester of request histories, by reading the code.

**Symptom.** The reply to a DELETE was lost, the bucket was deleted, and the retry got `NoSuchBucket`, which says that nothing was applied.

**Cause.** Before its own refusal, a gateway asked the shards only for an attempt that had written a version.

**Fix.** Any fence of the invocation with a success turns that refusal into 503. Repeating the success would need each operation's reply without its bucket.

**Test.** `TestAPI/retry_without_a_bucket`.
