# N72: `cp -r` of small files stored nothing on a slow link

**Found by** a model tester of the clients.

**Symptom.** At 8 Mbit/s, 512 concurrent files of 60 KB all timed out after 20 s, were resent together, and timed out again.

**Cause.** A body that fits in the socket buffers shows no progress while it shares the link with the others.

**Fix.** An upload's timeout grows by the time that the client's other unanswered bodies need at 64 KiB/s, while the gateway answers health checks.
Counting acknowledged bytes was rejected, because a proxy acknowledges them at once.

**Cost.** Under many concurrent uploads, one dead connection to a live gateway is noticed later.

**Test.** `TestSmallUploadsThatShareASlowLinkSucceed`, on a simulated clock.
