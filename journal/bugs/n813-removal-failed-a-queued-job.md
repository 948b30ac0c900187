# N813: the removal of an image failed a queued job

**Found by** a model tester of the clients.

**Symptom.** After `image rm` or the end of a share, a queued job failed at its start.

**Cause.** It had its image's digest, but no pin, and resolved the name again.

**Fix.** A queued job has a snapshot of its images, made by the functions of a direct submission. The start pins them again and releases that, or keeps it as `Plan.image_plan` if an image has gone. A copy for each job would have cost its bytes, and a refusal of the removal would race with submissions. A queued submission costs one more barrier. Version 4 would release the kept snapshot, so a removal fails the job until the upgrade is finalized.

**Test.** `TestQueuedJobPinsItsImagesAtItsSubmission`.
