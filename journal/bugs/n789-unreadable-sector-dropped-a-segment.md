# N789: one unreadable sector dropped every copy of a segment

**Found by** a model tester of the core.

**Symptom.** After a crash, one sector of the active segment returned EIO. The node ignored the segment, and 100 of 100 last copies were gone.

**Cause.** Recovery read a segment without a table as a whole. Its scan also skipped a record whose header was damaged, without trying the parity.

**Fix.** Recovery reads around unreadable sectors, and corrects each header that it expects but does not find. Such a record is flagged, so it is served through its parity and repaired.
The rewrite of the last batch leaves those sectors alone. See [the parity of a segment](../parity.md#the-parity-of-a-segment). No cost without damage.

**Test.** `TestBadSectorOfTheActiveSegmentIsCorrectedAfterACrash`.
