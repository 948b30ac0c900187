# N901: other reducers or groups mixed two runs

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** A job with `--reuse` and the same reduce command, but other `--reducers`, groups or one more map, succeeded beside the old files. The next step read 24 records of 12 samples.

**Cause.** Any other digest of the stage counted as another command.

**Fix.** The commands are compared by themselves, for a removed job from its provenance. The job fails and names the files. A second analysis that changes only the groups has to omit `--reuse`. Stages are still matched by index, which is N908.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.
