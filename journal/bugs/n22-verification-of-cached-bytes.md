# N22: verification read the page cache

**Found by** a model tester of the stored bytes.

**Symptom.** Five scrubs and `fsck --verify` missed a flipped bit on the device under a cached copy.

**Cause.** `CheckCopy` used buffered reads, and the header that it had loaded earlier.

**Fix.** It reads records, headers, manifests, CRCs and data with `O_DIRECT`, where the file system has that.

**Cost.** Each small copy takes an `open` and one read of the device, with no read-ahead.

**Test.** `TestVerificationBypassesThePageCache`.
