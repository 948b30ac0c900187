# N1206: a node whose clock precedes the certificates refuses new connections, and stays live (open)

**Found by** a model tester of the core, whose repair of 5,389 copies stalled once. A model developer repeated the refusal on real processes, but not the stall.

**Symptom.** A storage node's clock stepped 40 days back in a new cluster, and a server restarted. The node received none of that server's 20 writes, which all succeeded elsewhere. The status stayed `healthy`. With 20 days it got its share.

**Cause.** TLS checks a certificate's dates by the local clock, and certificates start 30 days before their issue. The node's heartbeats continue on its earlier connections.

| Option (reasoned) | Why it was not built |
| --- | --- |
| Check by the corrected clock | Reading it needs a connection, and a storage node does not read it |
| Never check by a time before the issue of the node's own certificate | It is small, and probably the best. It misses peers with later certificates, and changes every handshake, which there was no time to test |
| Start certificates in 1970 | It helps an existing cluster only after a renewal of all certificates |

**Test.** `TestKnownBugClockBeforeTheCertificatesRefusesConnections`.
