# N188: tar saw a read-only input change (open before Linux 6.16)

**Found by** a model tester of jobs.

**Symptom.** GNU tar 1.34 prints "file changed as we read it" and exits 1 while it archives an input or an asset that another task uses. The task fails. Version 2 does the same.

**Cause.** Tasks got hard links to the store's file. Each link and unlink changes its ctime, which tar compares; so does a copy or a deletion of the object.

**Fix.** The link lies in a data-only layer of the task's overlay. The visible file is a sparse `metacopy` file with the same attributes, whose content the kernel reads from the link.
Linux allows that with `userxattr` from 6.16. The node's trial task reads such a file, and if that fails the node uses plain links. That fallback was tested with patched
mount options that make this kernel refuse the mount or the redirection, not on an older kernel.
Cost: one inode and two extended attributes for each file on disk.

Still open on older kernels, where no system call keeps a ctime. These were reasoned, not built:

| Option | Why not |
| --- | --- |
| Mount the file and link nothing | The store's own links still change the ctime |
| Copy every input | It doubles the I/O of every large task |
| Run the task again on copies after this message | Nothing accounts for their space, so many large inputs could fill a node. Assets would need a second `--init` |

**Test.** `TestAnotherTaskKeepsTheCtimeOfAFile`; `TestWithoutMetacopyAnotherTaskChangesTheCtimeOfAFile` runs the fallback.
