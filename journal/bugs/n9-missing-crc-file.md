# N9: a missing CRC file made a node delete the data file

**Found by** a model tester of the stored bytes.

**Symptom.** One copy had lost its `.crc` file and the other had a flipped bit. A restart unlinked the only intact bytes.

**Cause.** Recovery took every incomplete group of files for an interrupted commit. Of two copies with one ID, it also removed the older without reading either.

**Fix.** Such a copy is indexed as corrupt, and only the orphan sweep deletes it. If no source is intact, repair stores the copy again from its own data file, or from the parts in its manifest,
provided that this matches the record's CRC-64. Of two copies with one ID, one is removed only after the other has been verified.

**Cost.** The data file of an interrupted commit or deletion stays until the next sweep.

**Test.** `TestCopyWithoutValidCRCsIsRestoredFromItsOwnData`, `TestComposedCopyWithoutValidCRCsIsRestoredFromItsOwnData`, `TestDamagedDataIsNotRestoredFromItself`, `TestRecoveryKeepsTheIntactOneOfTwoLargeCopies`.
