# K26: a staged write that no probe can decide (partly fixed)

**Found by** a model's review, and reproduced by a model tester of request histories.

**Symptom.** After a PUT's gateway died, one of its nodes restarted and the other stayed silent, the key and its listings got 503.

**Cause.** The restarted node may have lost the copy, so the write may have been confirmed.

**Fix.** Since [K4](k4-unverified-write-replaced-confirmed.md), version 3 affected no existing key; version 4 [stages overwrites](../overwrites.md), which widened it to those again. A new key still blocks its listings: an abort could lose a confirmed write, and a finalization could list an object that never existed.
The nodes that answer see the same in both histories: a copy that never arrived, and one that was confirmed and lost with a rolled-back disk. Only a PUT that waits for its copies before its record avoids that, at a second round trip between the sites for every new key.

Both verdicts were built into `planResolution`, for a write that one node lacks after a restart while the other is silent. Each ended the 503, and neither was kept:

| Verdict | Result in `TestSilentNodeDecidesAWriteThatARestartedNodeLacks` |
| --- | --- |
| Abort | A write that both nodes had acknowledged got `key does not exist`, although the silent node's copy was intact. |
| Finalize | A key was reported whose bytes no node had ever stored. |

Writing without staging was not built again: it [takes the PUT p50 from 23.7 to 45.4 ms](../parallel-commit.md), against an explicit 503 that needs three failures at once.

**Test.** `TestUndecidableWriteBlocksListings`.
