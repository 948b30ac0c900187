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

The cost is a full run, and `OutputConflict` for files whose bytes vary, while an active node is down. A result on `host` has 8 more bytes.

**Second fix, of E8.** A root file system is replaced only while the node is down. So a node records the ctimes of the host's top directories and of the package database when it starts a runner, and a difference at its own start is a change at that time.
On NFS and similar file systems, a change counts as 15 minutes later than its ctime, but not later than the walk that first saw it. So one check after an update there may take nothing.

| Option | Objection |
| --- | --- |
| A reboot is a change | A retry after any node's crash would run everything again |
| A digest of all files at each start | Seconds of CPU time for each node, and every update since the last walk would be dated at the restart |
| Only a digest for a file server | The first check of a new node, and any after an update however long ago, would take nothing |

Still unseen are an image that differs only deep in its tree and not in its packages, one that arrives with an empty data directory, and a server's clock that is over 15 minutes behind.

**Test.** `TestReuseOnTheHostNeedsTheAnswerOfEachNode`, `TestReuseOnTheHostComparesEachNodesOwnClock`, `TestReplacedSystemWithEarlierTimesIsFound`, and `TestChangeOnAFileSystemWithFixedTimesIsFound` and `TestChangeOnAFileServerIsNotDatedByItsClock`, which mock the file system's type. `TestKnownBugReplacedRootWithEarlierTimesIsMissed` shows the first two unseen cases.
