# N64: deletes made no room for a large write

**Found by** a model tester of the stored bytes.

**Symptom.** After 891 MiB of a full site's small objects were deleted, 45% of each segment, a PUT of 640 MiB got `out of space` for good.

**Cause.** Segments with under 50% garbage were compacted only while less than 256 MiB were free.

**Fix.** The threshold follows the ratio of all garbage to the free space: 10% of a segment above an eighth, and 1% above all of it.

**Cost.** A nearly full node rewrites up to 99 bytes for each that it frees, where the limit was 9. The segments with the most garbage go first.

**Test.** `TestScatteredDeletesMakeRoomForALargeCopy`.
