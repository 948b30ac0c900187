# N203: nginx held the keep-alive of a slow completion

**Found by** a model tester of recent fixes. It shows since [N4](n4-copy-confirmed-damaged-bytes.md), after which a completion reads every byte.

**Symptom.** Behind nginx's defaults, a completion that outlasted the client's read timeout failed on every attempt.

**Cause.** nginx buffered the headers and the whitespace, so the client closed the connection, which cancels the work.

**Fix.** Those replies carry `X-Accel-Buffering: no`. Other proxies must not buffer responses. No cost.

**Test.** `TestSlowCopyAndCompletionNameTheirVersion`.
