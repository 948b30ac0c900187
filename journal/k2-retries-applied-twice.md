# K2: a retry applied a write again

**Found by** a model tester of request histories; the docs listed it as an exception.

**Symptom.** 61 PUTs of hot keys made a second version. A retry whose first reply was lost replaced another client's confirmed write, and a retried copy got 404 although it had been applied.

**Cause.** A first attempt left only its invocation ID, in its version. Nothing remained of it once that version was replaced, or after a plain DELETE, a tagging or a multipart call.

**Fix.** Every decided attempt leaves its outcome. To spare the PUT of a new key two rows, its fence is stored by the entry in which its version stops being current.
The set of fenced IDs in memory would now grow with the write rate, so it is gone, and each attempt with an ID costs two point lookups. Each overwrite and each deletion with an ID
costs two to four rows for 45 minutes. A retried CreateMultipartUpload now returns the first upload's ID. Entries of format version 2 apply as they did. A retry that is signed
more than 45 minutes after its version was replaced is still a new write; no finite store can recognize every ID, and a retry does not say when its first attempt was made. Its call has not returned, so the write that it replaces is concurrent with it.

**Test.** `TestAPI/resent_writes`, `TestFenceOfAReplacedVersionOutlastsASlowRetry`, `TestRetryOfADeletionFindsItsFence` and `TestVersion2StagesAnOverwriteAndFencesNoVersion`; for the rest, `TestKnownBugRetryAfterTheFenceHasExpiredAppliesAgain`.
