# N341: `site remove` ignores kept copies while the site's metadata nodes are down

**Found by** a model tester of the operator's fixes.

**Symptom.** East's live storage nodes alone kept 20 undone writes, and its removal did not mention them. The bytes stayed on its disks.

**Cause.** By reading: the check of [N282](n282-site-removal-ignores-kept-copies.md) first deletes the queued garbage, which needs both sites, and ignores that failure.

**Why it is open.** No fix was tried: no time was left to have one tested. Counting the node's first answer would also take garbage for kept copies.

**Test.** `TestKnownBugSiteRemovalIgnoresKeptCopiesWithoutItsMetadataNodes`.

This describes version 3. [Version 4](../access-after-recovery.md) fixed it.
