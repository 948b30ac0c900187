# N815, E8: reuse missed an update of the nodes

**Found by** a model tester of jobs; E8 by a model's review of the code.

**Symptom.** After an update of cordoned nodes, a job printed `old old new`.

**Cause.** Cordoned nodes were not asked, and no answer meant no change. A node's ctimes were also compared with a gateway's clock, and some file systems have fixed ones.

**Fix.** Every active node is asked, and one that is silent for 10 s counts as changed. A result has its node's own time, against which that node's last change is compared. The gateway's clock remains only as a second test, for nodes without results. Files on an image file system are compared by a digest of their metadata.

| Option | Objection |
| --- | --- |
| A digest of all files with each job | A walk of `/usr` for every job on `host` |
| Wait for a silent node | One dead node would stop the job |
| Keep the job off silent nodes | The next job of the chain would have to know that too |
| Count every ctime before 2001 as fixed | Tried. The test machine's writable root has 30,771 such entries, so no first `--reuse` took anything |

The cost is a full run, and `OutputConflict` for files whose bytes vary, while an active node is down. A result on `host` has 8 more bytes. Still unseen are a system image with earlier ctimes that replaces the root, and a file server whose clock is behind.

**Test.** `TestReuseOnTheHostNeedsTheAnswerOfEachNode`, `TestReuseOnTheHostComparesEachNodesOwnClock`, and `TestChangeOnAFileSystemWithFixedTimesIsFound`, which mocks the file system's type.
