# N903: a failed edit hid the files of the same maps

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** A job with a typo, or one cancelled in the queue, hid its parent's files from a later job with the parent's maps. Two runs mixed.

**Cause.** Each change of the maps without `--overwrite` started another step.

**Fix.** A connected job with the same maps is the same step. No cost.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.
