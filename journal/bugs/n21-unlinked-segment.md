# N21: writes were confirmed into a removed segment

**Found by** a model tester of the stored bytes.

**Symptom.** After a running node's segment files were removed, PUTs succeeded and `fsck --verify` found nothing. All those copies were missing after a restart.

**Cause.** Segments are read and written through descriptors that stay open.

**Fix.** A group commit checks after its sync that the name still leads to the open file, and otherwise writes the batch to a new segment. A background pass
checks up to 256 names a second, and relocates the records of a segment that has lost its own. Verification opens files by name.

**Cost.** Two `stat` calls for each group commit.

**Test.** `TestRecordsOfAnUnlinkedSegmentAreStoredAgain`.
