# N243: `cp -r` over HTTPS failed on a slow link

**Found by** a model tester of the clients.

**Symptom.** At 700 kbit/s, `cp -r` of 600 small files exited 1 with `TLS handshake timeout`. Plain HTTP stored them all.

**Cause.** 512 handshakes share the link and need about 9 s together, but each had 5 s. The fix of [N72](n72-small-uploads-on-slow-link.md) extended only the requests' timeout.

**Fix.** A handshake has the 20 s of any other wait for the gateway.

**Cost.** A client's only gateway, if it accepts a connection and is then silent, gets one attempt in 20 s instead of four. With several gateways, the health check still ends the wait after about 1 s.

**Test.** `TestHandshakeOnASlowLinkSucceeds`, on a simulated clock.
