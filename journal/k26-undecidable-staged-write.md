# K26: a staged write that no probe can decide (partly fixed)

**Found by** a model's review, and reproduced by a model tester of request histories.

**Symptom.** After a PUT's gateway died, one of its nodes restarted and the other stayed silent, the key and its listings got 503.

**Cause.** The restarted node may have lost the copy, so the write may have been confirmed.

**Fix.** Since [K4](k4-unverified-write-replaced-confirmed.md), no existing key is affected. A new key still blocks its listings: an abort could lose a confirmed write, and a finalization could list an object that never existed.

**Test.** `TestKnownBugUndecidableWriteBlocksListings`.
