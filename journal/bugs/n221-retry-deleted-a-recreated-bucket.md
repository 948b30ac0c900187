# N221: the retry of a DeleteBucket deleted a recreated bucket

**Found by** a model tester of the fix for [N196](n196-resent-call-hid-its-refusal.md).

**Symptom.** A first attempt began the deletion, and another client's listing finished it. The retry then deleted a new bucket of that name with its open uploads.
Without such a bucket it got 404, which `mobula rb` reported since N196.

**Cause.** Only the request that finishes a deletion retained an outcome.

**Fix.** The ID of the command that begins a deletion starts with the invocation ID, and its retained outcome names the bucket. Once that bucket is gone, the invocation counts as applied.

**Cost.** One seek for each change of the map that has an invocation ID.

**Test.** `TestRetryRecognizesADeletionThatAnotherRequestFinished`.
