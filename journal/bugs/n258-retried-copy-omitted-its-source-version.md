# N258: the retry of a copy omitted its source version

**Found by** a model tester, as a lead, and repeated on real processes by a model developer.

**Symptom.** After a lost reply, CopyObject and UploadPartCopy returned no `x-amz-copy-source-version-id`.

**Cause.** The stored outcome did not have it. The retry cannot read it again, because the source may have changed.

**Fix.** The copy's record, its part and its fence keep that ID. A reply that takes over 12 s still lacks the header, as documented.

**Cost.** 35 bytes in the record of each copy from a versioned bucket.

**Test.** `TestAPI/source_of_a_retry`.
