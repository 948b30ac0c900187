# N791: a segment's stale parity was never renewed

**Found by** a model tester of the core.

**Symptom.** A power loss dropped the last write of a sealed segment's parity. No scrub renewed it, and a later bad sector lost a last copy.

**Cause.** The table was synced and the parity was not, and the scrub compared only the parity of large copies.

**Fix.** The parity is synced before the table. Each pass of the scrub, and each recovery without a table, [renews](../parity.md#the-parity-of-a-segment) the chunks whose live records are intact.

**Cost.** One more fsync for each 32 MiB of small copies, outside the group commit. The scrub reads each segment once more, sequentially, at two segments a second or fewer.

**Tests.** `TestParityOfASealedSegmentSurvivesAPowerLoss`, `TestScrubRenewsTheParityOfASegment`.
