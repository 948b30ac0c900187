# N117: the retry of a copy reported a checksum of zero

**Found by** a model tester of request histories.

**Symptom.** After a lost reply, the copy of an object without a client's checksum returned `ChecksumCRC64NVME` `AAAAAAAAAAA=`. The stored object was right.

**Cause.** That checksum is the blob's, and the outcome in a fence has no blob.

**Fix.** Such a reply omits the checksum, which is optional. Storing it would change the rows that entries of version 2 write.

**Test.** `TestAPI/retried_copy`.
