# N60: a retry conflicted with its job's own files

**Found by** two model testers, of jobs and of field use.

**Symptom.** With `--publish`, each task that ran again failed with `OutputConflict`: all reducers, and the maps of a cancelled job.

**Cause.** The publisher took the retried job's files for another client's objects.

**Fix.** A retry replaces an object whose provenance names the same phase and input in a failed or cancelled job over the same snapshot. It still keeps a client's object, and the files of a retry that succeeded.

**Cost.** Two more reads for each file of a retry. A file that the task no longer writes [is deleted](n127-retry-kept-replaced-files.md).

**Test.** `TestRetryReplacesOnlyTheFilesOfItsPredecessors`.
