# N325: `cp -r` over HTTPS fails at 256 kbit/s

**Found by** a model tester of the clients.

**Symptom.** The upload of 600 small files exited with 1 and `TLS handshake timeout`.

**Cause.** 512 handshakes share the link and need about 25 s. The fix of N243 gives each 20 s.

**Why it is open.** No fix was built. A bound on the handshakes would change every client's dials, and its queue would count against the requests' own timeout. With `--parallel 32`, the tester's case stored all files.

**Test.** `TestKnownBugConcurrentHandshakesTimeOutOnASlowLink`, on a simulated clock.

**Fix in version 4.** The client opens at most 32 TLS connections to one address at a time. The others wait inside the dial, so a request's timers and its failover are unchanged, and it takes the first connection that becomes free.
A gate ahead of the request's timers was rejected: behind a paused gateway, each wave of requests would have waited for its own timeout. The cost is one more pair of round trips for each 32 new connections. Tunnels through a proxy are not bounded.
The test is now `TestConcurrentRequestsSucceedOnASlowLink`; no real link was measured.
