# N805: the bytes of a broken reply were not verified

**Found by** a model tester of the clients.

**Symptom.** `job cat` printed a damaged byte and exited with 0, if the connection broke after it. The Python client did the same.

**Cause.** A trailer covers one reply, and a broken reply has none.

| Option | Objection |
| --- | --- |
| The client starts again from 0, and compares | Never ends over a link that breaks after a fixed number of bytes |
| The trailer covers the stream from 0 | Changes its meaning for released clients, and reports the damage only at the end |
| Combine the stored checksums of the skipped outputs | The cheapest, but the joiner adds and drops bytes, so each of its paths would need it. Not built |
| **The request has the checksum of the received bytes, and the gateway compares** | Chosen |

**Cost.** A resumption reads the earlier outputs again inside the cluster, and sends nothing meanwhile. It fails if one of them has been deleted since, or if that read outlasts the client's 10 minutes or a proxy's timeout.
A gateway of version 4 ignores the parameter, so the bug lasts until the gateways are upgraded.

**Tests.** `TestJobStreamsSurviveTruncation`, `test_damaged_bytes_of_a_broken_reply_are_refused`.
