# A slow copy or completion returned no version ID

**Found by** a model's review of [N4](bugs/n4-copy-confirmed-damaged-bytes.md), since which these calls read every byte.

**Cause.** After 12 s the gateway sends its headers, and the version ID was set only after the commit.

**Fix.** The ID follows from the write's ticket, so it is sent with those headers. If a restart of the work or another attempt gives the write another ID, the body is a retryable error.

**Test.** `TestSlowCopyAndCompletionNameTheirVersion`.
