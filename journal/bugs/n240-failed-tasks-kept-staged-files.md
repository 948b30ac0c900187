# N240: failed tasks' files took space outside every quota

**Found by** the project's own review of [N202](n202-staged-files-counted-as-intermediates.md), whose fix caused it.

**Symptom.** The last piece of a split input failed. The other pieces' files, 90 MiB, were in nobody's usage, and a write to nodes of 128 MiB was refused.

**Cause.** Only the sweep after a job's end deleted the staged files that no result listed.

**Fix.** A node deletes an attempt's staged files if its outcome does not list them, since no scheduler can then commit them. The scheduler deletes those of a `ToolMismatch` once it has committed that failure.

**Still left to the sweep.** The files of a node that dies, of a reported result that loses to another attempt, and of a piece on the other holder whose result does not list them or does not arrive.
While the job runs, nothing tells them from the files of a result that is still to be committed, so an earlier deletion could lose an output.

**Cost.** One delete for each such file precedes the report of the failure.

**Tests.** `TestFailedSplitTaskLeavesNoStagedFiles` and `TestToolMismatchLeavesNoStagedFiles`; `TestKnownBugCrashedNodeLeavesStagedFiles`, under K29.
