# N378: a power loss dropped the parity of recent large copies

**Found by** a model's review of the documents.

**Symptom.** Until the next scrub, up to 14 days later, one bad sector lost such a copy if it was the last.

**Fix.** The parity is synced beside the data and the CRCs. Segments are [N791](n791-stale-segment-parity-was-never-renewed.md).

**Cost.** A third fsync for each large copy and each part, concurrent with the other two. It was not measured.

**What stays.** Parity does not correct two sectors of one stripe, or more than 12 KiB in a mebibyte. That needs [another code](../parity.md), or two copies in each site.

**Tests.** `TestParityOfALargeCopySurvivesAPowerLoss`, and for the rest `TestKnownBugDamageBeyondTheParityLosesALastCopy`.
