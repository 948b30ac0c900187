# N870: the sibling check compared two machines' clocks

**Found by** a model tester of the core.

**Symptom.** With 30 s of skew, new data passed with a restored index, or a client's later index was refused.

**Cause.** A version without siblings was told from an earlier one by its modification time alone.

**Fix.** A shard reports that a version is its key's latest write if it was never promoted and the shard was never restored. A promoted version counts as earlier unless it is 15 minutes later. After a restore the times still decide. A task's description has 2 more bytes for each object.

**Test.** `TestSiblingCheckDoesNotDependOnClocks`.
