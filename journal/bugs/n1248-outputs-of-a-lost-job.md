# N1248: the outputs of a lost job escaped two checks

**Found by** a model tester of the operator's tools.

**Symptom.** The restore of one shard lost a job's record, and kept its files in the others. The repeated command read them as inputs, and printed 17 to 20 lines for 12 inputs.
A job with `--reuse` also did not name such a job's stale files.

**Cause.** Both checks skipped a writer without a record. No release deletes one, so only a restore leaves such an object.

**Fix.** The submission is refused unless the object's provenance excludes a repetition: its input is not selected, it is a row's and the job has no table, or it is a reducer's and the job has none. For stale files, a lost ancestor counts as a removed job of an old version, whose files are named and never deleted.

**Second fix.** The next model tester found three gaps, each with wrong answers on real processes.

| Gap | Change |
| --- | --- |
| A resubmission with `--after` and the lost token left a failed record under that ID | A writer whose record has not started is lost too, also after its removal. Keeping the specification's key in the tombstone for that would have crashed a repeated cleanup, so it has a flag |
| The one examined output's input had been deleted | It suffices that the arguments cover that input |
| `--reuse` of the lost job's parent, or of a job that had lost some results, missed its files | Any lost writer counts as connected. A job that a shard no longer knows is also searched by provenance. Such files are named, never deleted |

The last costs one query of all shards for each earlier writer and stage. After a restore it also names the files of a lost job that was another step over the same inputs. The tester's three scripts pass.

**Option that was not taken.** Refusing every such object. A step that indexes a directory and publishes into it would be refused for good.

**Cost.** Other commands over both the inputs and the outputs of a lost job are refused too, if they write to the same prefix. Only one object of each writer is examined, as for a job with a record.

**Tests.** `TestJobDoesNotReadTheOutputsOfItsLostRun`, `TestLostRunIsFoundBehindAQueuedRecordAndADeletedInput`, `TestReuseNamesTheStaleFilesOfALostSibling`, `TestReuseNamesTheStaleFilesOfALostAncestor` and `TestReuseNamesTheStaleFilesOfAJobWithLostResults`. On real processes, 5 of 10 repetitions were wrong before, and all 10 were refused afterwards.
