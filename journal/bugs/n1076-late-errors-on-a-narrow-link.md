# N1076: uploads on a narrow link failed late, and all of them

**Found by** a model tester's history checker behind a throttled proxy: errors came after 10 to 22 s.

**Symptom.** On a link of 1.6 MB/s with five times that on offer, uploads of 2 and 8 MiB got "site is unreachable" up to 32 s after their last byte, and none succeeded. Writes of up to 1 MiB were answered within 10 s.

**Cause.** A chunk took longer than the 6 s after which a silent connection is closed, and pings waited behind it. The gateway took the node for lost, and had each other node of that site fetch the whole object over the same link.

**Fix.** The receiver of a slow frame reports progress. Such nodes share one window, and a new upload is refused if its turn does not come within 7 s. See [the design](../narrow-link.md#large-uploads).

**Cost.** An upload that has begun waits for a narrow link, or for one node's slow link, instead of changing its node.

**Test.** `TestSlowRequestKeepsItsConnection`, `TestUploadsBeyondLinkRateAreRefusedBeforeTheyBegin`.
