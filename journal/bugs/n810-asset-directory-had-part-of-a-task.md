# N810: an asset directory had part of a task's files

**Found by** a model tester of jobs.

**Symptom.** A job succeeded with 67 of the 100 files that one task was publishing. By reading, a key with bytes that ends in `/` was omitted.

**Cause.** Only listed keys were pinned, so the snapshot did not wait for the reserved ones.

**Fix.** The directory is a selector of the snapshot, and is listed from it. A key with bytes that ends in `/` rejects the job. Writes below the directory now wait for the barrier. Until the upgrade is finalized, the listings before and after the snapshot must agree.

**Test.** `TestAssetDirectoryWaitsForThePublicationOfItsFiles`.
