# N169: a repeated file undid a confirmed tagging

**Found by** a model tester of the fix of [N161](n161-repeated-file-lost-its-tags.md).

**Symptom.** A tagging that was confirmed while `--reuse` published the same bytes again was gone afterwards, 11 times in 64 publications.

**Cause.** The scheduler read the tags before its copy, whose condition was only the ETag.

**Fix.** The shard gives the new version the tags that the old one has at the commit. The condition also names the blob, so a client's PUT of the same bytes with other headers is kept too.

**Rejected.** A condition on the tags would let a client that keeps tagging stall the job. Keeping the stored object leaves nowhere to [mark it as shared](n168-retry-deleted-a-reused-file.md).

**Cost.** One field in the command, in format version 3.

**Test.** `TestRepeatedFilesKeepConcurrentTags`.
