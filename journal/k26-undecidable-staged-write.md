# K26: a staged write that no probe can decide (partly fixed)

**Found by** a model's review, and reproduced by a model tester of request histories.

**Symptom.** After a PUT's gateway died, one of its nodes restarted and the other stayed silent, the key and its listings got 503.

**Cause.** The restarted node may have lost the copy, so the write may have been confirmed.

**Fix.** Since [K4](k4-unverified-write-replaced-confirmed.md), no existing key is affected. A new key still blocks its listings: an abort could lose a confirmed write, and a finalization could list an object that never existed.
The nodes that answer see the same in both histories: a copy that never arrived, and one that was confirmed and lost with a rolled-back disk. Only a PUT that waits for its copies before its record avoids that, at a second round trip between the sites for every new key.

**Test.** `TestKnownBugUndecidableWriteBlocksListings`.
