# N812: a queued job ran in a later version of its image

**Found by** a model's review of the code.

**Symptom.** If one phase's image did not exist at the submission, the job ran in the newest version of the others.

**Cause.** The first error ended the resolution of all images.

**Fix.** Each reference is resolved by itself, and pinned as in [N813](n813-removal-failed-a-queued-job.md).

**Test.** `TestQueuedJobPinsItsImagesAtItsSubmission`.
