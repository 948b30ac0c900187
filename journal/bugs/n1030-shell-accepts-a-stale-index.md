# N1030: a shell accepts a stale index

**Found by** a model tester of the fix of N907.

**Symptom.** `mobula shell --sidecar .bai` opened beside an index for which a job's task fails, so its commands read new data with the old index.

**Cause.** The shell builds its task as a job does, but reported only missing objects, and ignored the task's other failures.

**Fix.** Any failure of that task refuses the shell, with the task's message. A shell without the sidecar still opens.

**Test.** `TestIndexIsCheckedAgainstDataThatWasReplacedDuringItsReducer`.
