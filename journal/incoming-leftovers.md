# Entries stayed in `incoming/`

**Found by** a model tester of the stored bytes.

**Symptom.** After a run with a low descriptor limit, directories stayed in `incoming/` until the next start. They can hold all bytes of a deleted multipart
object.

**Cause.** The removal of a directory needs a descriptor, and was tried once.

**Fix.** A removal that fails for lack of descriptors or memory is retried every second.

**Cost.** None.

**Test.** `TestRemovalIsRetriedAfterALackOfDescriptors`.
