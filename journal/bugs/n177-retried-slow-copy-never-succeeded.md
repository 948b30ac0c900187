# N177: the retry of an applied slow copy never succeeded

**Found by** a model tester of recent fixes. It came from [announcing the version ID](../slow-copy-without-a-version-id.md).

**Symptom.** In a versioned bucket, after the reply to a copy of over 12 s was lost, each retry repeated the copy and ended in 503.

**Cause.** A retry met the fence only at its commit, when its headers had already named a new version. The test accepted that error.

**Fix.** There a retry first asks the shard for an earlier attempt's version. It does so through the log, so the answer is in both sites and renews the fence.
An attempt that is applied after that question still fails one retry, and the next succeeds.

**Cost.** One round trip between the sites for each retry of a copy into a versioned bucket.

**Test.** `TestSlowCopyAndCompletionNameTheirVersion`.
