# N321: `s5cmd sync` exits 0 after a failed listing

**Found by** a model tester of the clients. **Open.**

**Symptom.** Through an isolated site, `s5cmd sync` printed an error, copied nothing and exited 0. `s5cmd du` printed 0 bytes.

**Cause.** The fault is s5cmd's, as in K10: it takes a failed listing for an empty one.

**Why it is open.** The 503 is the promised reply. No fix was built.

**Test.** `TestKnownBugS5cmdSyncIgnoresAFailedListing`.
