# K2: a retry applied a write again

**Found by** a model tester of request histories; the docs listed it as an exception.

**Symptom.** 61 PUTs of hot keys made a second version. A retry whose first reply was lost replaced another client's confirmed write, and a retried copy got 404 although it had been applied.

**Cause.** A first attempt left only its invocation ID, in its version. Nothing remained of it once that version was replaced, or after a plain DELETE, a tagging or a multipart call.

**Fix.** Every decided attempt leaves its outcome. To spare the PUT of a new key two rows, its fence is stored by the entry in which its version stops being current.
The set of fenced IDs in memory would now grow with the write rate, so it is gone, and each attempt with an ID costs two point lookups. Each overwrite and each deletion with an ID
costs two to four rows for 45 minutes. A retried CreateMultipartUpload now returns the first upload's ID. Entries of format version 2 apply as they did. A retry that is signed
more than 45 minutes after its version was replaced is still a new write; no finite store can recognize every ID, and a retry does not say when its first attempt was made. Its call has not returned, so the write that it replaces is concurrent with it.

**Mobula's own client** retries for only 20 s, but counts them from the first failure, which a stopped or suspended process sees hours later. It now fails with an unknown outcome
once the first attempt's last byte is 30 minutes old. Parts are exempt, since their repetition undoes nothing. The cost is that a `cp -r` which was suspended reports the files that were in flight.
Behind a proxy that lost the reply, a `cp` that was stopped for 47 minutes replaced a later write before this change, and exits with 1 after it.

| Rejected for other clients | Why |
| --- | --- |
| Refuse a retry that finds no fence | So does nearly every valid retry, because its first attempt never reached the log. The shard's rows and the request are the same in both histories |
| Date the first attempt by `ttl=` in `amz-sdk-request`, or by the ID | Neither carries its time: `ttl` is the retry's own deadline, and the ID is random |
| Keep fences for a day | It moves the limit, at 32 times the rows |

**Test.** `TestWriteIsNotResentAfterItsFenceMayHaveExpired`, `TestAPI/resent_writes`, `TestFenceOfAReplacedVersionOutlastsASlowRetry`, `TestRetryOfADeletionFindsItsFence` and `TestVersion2StagesAnOverwriteAndFencesNoVersion`; for the rest, `TestRetryAfterTheFenceHasExpiredAppliesAgain`.
