# N356: a job with one more argument read its own outputs

**Found by** a model's review of the code.

**Symptom.** After a prefix was added to a repeated command, the earlier outputs were inputs.

**Cause.** [The check](../input-order.md) compared a digest of all arguments.

**Fix.** It also rejects a job with the writer's commands and destination that selects the writer's inputs again. That shows in one of the writer's first 8 arguments, or in the input of one of its outputs. Commands and destination alone would reject the next round of an iteration. A tombstone keeps those 8 arguments.

**Second fix.** A reducer's output has no input, so a repeated reduce with only different globs still passed. The submission now scans its own snapshot for an object that one of the writer's arguments matches, and that is older than the writer.
A model tester found that a writer with `--after` is older than its inputs (N1093), so an object also counts if its log index precedes that writer's snapshot, which a tombstone keeps. Without the age, a running total would be refused for a new batch that the first glob matches. The scan needs overlapping prefixes, and ends after 262,144 objects, so that no right job exceeds the submission's timeout.
The writer's results would be exact, but `job rm` deletes them, and millions take longer than that timeout.

**Open.** A reduce passes if all its globs have changed and all shared inputs have been written again, or if only the writer's ninth or a later argument selected them.

**Tests.** `TestJobWithOtherArgumentsDoesNotReadItsOwnOutputs`, `TestReduceDoesNotReadTheOutputOfAQueuedRun`, `TestRunningTotalReadsALaterBatchThatEarlierGlobsMatch` and `TestKnownBugReduceWithOtherGlobsOverReplacedInputsReadsItsOutput`.
