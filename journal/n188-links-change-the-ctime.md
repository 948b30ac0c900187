# N188: tar sees a read-only input change (open)

**Found by** a model tester of jobs.

**Symptom.** GNU tar 1.34 prints "file changed as we read it" and exits 1 while it archives an input or an asset that another task uses. The task fails. Version 2 does the same.

**Cause.** Tasks get hard links to the store's file. Each link and unlink changes its ctime, which tar compares; so does a copy or a deletion of the object.

**Not fixed.** No system call keeps a ctime, so a task would need its own inode. These were reasoned, not built:

| Option | Why not |
| --- | --- |
| Mount the file and link nothing | The store's own links still change the ctime |
| Copy every input | It doubles the I/O of every large task |
| Run the task again on copies after this message | Nothing accounts for their space, so many large inputs could fill a node. Assets would need a second `--init` |

**Test.** `TestKnownBugAnotherTaskChangesTheCtimeOfAFile`.
