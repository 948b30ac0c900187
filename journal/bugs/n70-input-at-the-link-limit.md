# N70: no task could read an object with 65,000 copies

**Found by** a model's review of the code, which then reproduced it.

**Symptom.** After 65,000 CopyObject calls on ext4, each task over the source or a copy failed with `too many links`.

**Cause.** CopyObject links files up to the file system's limit, and a sandbox needs one more link.

**Fix.** The sandbox copies the file on EMLINK. A lower limit in CopyObject would not help the objects that are already stored.

**Cost.** Each task over such an object copies it first.

**Test.** `TestFileAtTheLinkLimitIsPlaced`. It reaches the limit only on a file system that has one, such as ext4.
