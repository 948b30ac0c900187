# N790: an append or a crash replaced a segment's parity by that of its damaged bytes

**Found by** model testers of the core and of the operator's tools.

**Symptom.** A last copy with one bad sector was lost if the node then stored another small copy, or crashed.

**Cause.** Each extension computed the last chunk's parity again from the file, and after a crash that of the whole segment. Reading found the mistake twice more:
a truncated segment lost its parity in the same way, and the holes that compaction punches on a full disk invalidated the parity of a damaged record beside them.

**Fix.** [The parity of a segment](../parity.md#the-parity-of-a-segment) is only extended by the appended bytes, and records how much it covers. No hole is punched in a chunk with a damaged record.

**Cost.** Eight bytes in each segment's parity file, in format 5. An extension reads less than before.

**Tests.** `TestAppendKeepsTheParityOfAnEarlierBadSector`, `TestBadSectorOfTheActiveSegmentIsCorrectedAfterACrash`, `TestParityRestoresTheLastSectorOfATruncatedSegment`, `TestDeallocationKeepsTheParityOfADamagedRecord`.
