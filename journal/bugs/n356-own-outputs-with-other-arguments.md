# N356: a job with one more argument read its own outputs

**Found by** a model's review of the code.

**Symptom.** After a prefix was added to a repeated command, the earlier outputs were inputs.

**Cause.** [The check](../input-order.md) compared a digest of all arguments.

**Fix.** It also rejects a job with the writer's commands and destination that selects the writer's inputs again. That shows in one of the writer's first 8 arguments, or in the input of one of its outputs. Commands and destination alone would reject the next round of an iteration. A tombstone keeps those 8 arguments. A reducer's output has no input, so a repeated reduce with only different globs still passes.

**Test.** `TestJobWithOtherArgumentsDoesNotReadItsOwnOutputs`.
