# N325: `cp -r` over HTTPS fails at 256 kbit/s (open)

**Found by** a model tester of the clients.

**Symptom.** The upload of 600 small files exited with 1 and `TLS handshake timeout`.

**Cause.** 512 handshakes share the link and need about 25 s. The fix of N243 gives each 20 s.

**Why it is open.** No fix was built. A bound on the handshakes would change every client's dials, and its queue would count against the requests' own timeout. With `--parallel 32`, the tester's case stored all files.

**Test.** `TestKnownBugConcurrentHandshakesTimeOutOnASlowLink`, on a simulated clock.
