# N357: `hidden_count` missed a key that changed before the scan

**Found by** a model developer, as the rest of [the first fix](../input-order.md#leading-dots-n357-and-trailing-slashes-n352).

**Symptom.** Of two keys with a leading dot, one was overwritten after the submission, and the job reported one.

**Cause.** Such keys were counted by the scan and not pinned, so the shard's cleanup could remove the counted version.

**Fix.** The cleanup keeps them for the pin. Apply already retained the whole directory, and only the leader decides the cleanup, so no format changes. Counting at the submission would list every input twice.

**Cost.** A hidden object that is deleted or overwritten keeps its space for as long as the job's inputs do.

**Test.** `TestHiddenCountIncludesKeysThatChangeAfterThePin`.
