# N24: CopyObject ignored the capacity

**Found by** a model tester of stored bytes.

**Symptom.** Ten objects of 64 MiB were confirmed under a capacity of 340 MiB, and five never regained their copy after a disk was replaced.

**Cause.** A hard link needs no free space, so none was checked. Repair writes each copy in full.

**Fix.** A node links a copy only if its full size fits into the unused capacity; the gateway then tries other nodes. A completion is exempt, because it replaces its parts.

**Test.** `TestLinkedCopiesCountAgainstTheCapacity`.
