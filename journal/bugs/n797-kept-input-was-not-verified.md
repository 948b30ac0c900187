# N797: reads through a worker's kept descriptor were not verified

**Found by** a model tester of large objects.

**Symptom.** A worker kept a compressed input open from one region's task to the next. A later task read damaged bytes, and the job succeeded.

**Cause.** The observer knew a file by its link in `/proc`, which changes when the task's mount is detached. It reported that nothing was read, so the node verified nothing.

**Fix.** The observer knows files by device and inode, and keeps observing one that is open at an answer. The node names the stored file behind each of a task's files.
A read of a kept file counts for the current task's file with the same source. If there is none, the task runs again in a new worker. A worker that still maps an input at its answer is replaced, since no stop shows those reads.

| Rejected | Why |
| --- | --- |
| Count an open file as read in full | A Python loop leaves its last file open until the variable is assigned again, so each region of a 40 GB BAM would verify all of it |
| Replace a worker that has a file open at its answer | The same loop would pay a start for each task |

**Cost.** A `stat` of each of a worker's files on disk, and a start in the two cases above.

**Test.** `TestReadsThroughAWorkersKeptFileCountForTheirTask`.
