# N54: braces and sidecars exceeded the gateway's memory

**Found by** a model tester of the clients.

**Symptom.** A few concurrent job specs of 65 KB took over 5 GiB of a gateway's memory.

**Cause.** A request reserved memory for its text, but not for the keys that its braces and sidecars expand to. Brace expansion was also quadratic.

**Fix.** A submission or dry run reserves an estimate of its expansion before it expands anything. Above 1.5 GiB it is rejected with the cause.
Concurrent large submissions now wait or get `SlowDown`. Ordinary ones pay nothing.

**Test.** The expanding spec in `TestRejectsBadRequests`.
