# N231: a copy of an inline output was not salvaged

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** A CopyObject of a 6-byte job output was confirmed after a backup. After the loss of the metadata and a restore, `lost+found/` lacked it, and running the job again does not make it.

**Cause.** The copy of an inline source was inline too, so its bytes lay only in its record.

**Fix.** CopyObject stores such bytes on storage nodes, like a small PUT. Copies that version 2 made stay inline.

**Cost.** Such a copy takes one more round trip between the sites, and needs a storage node in each.

**Test.** `TestOutputsOnBothSidesOfTheInlineLimitAreOrdinaryObjects`. Its jobs over inline inputs now read the outputs instead of their copies.
