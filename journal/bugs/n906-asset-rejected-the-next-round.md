# N906: an asset rejected the next round of an iteration

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** A job over an earlier one's outputs was rejected if that job's input was among its assets.

**Cause.** Any pinned key counted as a selected input.

**Fix.** An INPUT argument must cover the key. No cost.

**Test.** `TestJobWithOtherArgumentsDoesNotReadItsOwnOutputs`.
