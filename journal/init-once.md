# --init runs once for a job

**Problem.** Each node ran `--init` itself. `shuf -n 1 >panel` gave the tasks of one successful job several panels, and a node that restarted made another. The checksum of the files
skipped those that the node could not read, or that exceeded `--disk` by their apparent size.

| Option | Verdict |
| --- | --- |
| Run it on each node and compare digests | An index with a time stamp in it would fail every job, and the work is still done on each node |
| The first node that needs the files runs it, and the others wait for a conditional write | It needs a lease to notice that node's death, and a storage node's certificate may write only staged files |
| A stage of its own, with a result row | Stage numbers are in stored keys, and stage 0 means the inputs throughout |
| The machine's only task before the listing, with its result in the job's record | Chosen. Placement, discarded attempts, adoption by a successor and cancel are those of any task, and the record's epoch lets one attempt count |

The node packs the working directory as an image and stages it. Every node, that one included, unpacks it through [the cache](image-cache.md), so all tasks see the same bytes, modes and times.
The scheduler sends the result with each request, so a thousand nodes do not read the record. The job pays one stored object and one write of its record.

## Retry and --reuse

Results of two runs of a random `--init` must not meet in one job either. A retry copies the failed job's archive, which is a hard link on its nodes. For `--reuse`, keeping each succeeded
job's archive for a week would take the space of a genome index for a case that may never come. So the command runs again, and results are reused only if a digest of the files, without their times, is the same.
A retry whose archive is gone, after a cancel or an eviction, does likewise.

## The host's files

The fingerprints that inferred a job's software from the words of its command are deleted. They missed a Python module or a renamed parent, and failed a job for an unused environment with a matching name.
For `--reuse` on the host, a fingerprint of all files in each result would cost every job a walk of `/usr`: 150,000 entries, 2.9 s of CPU time when cold on a loaded machine. Instead only a job that could reuse results asks
every live node for its latest ctime. A rename of a tool directory's parent changes no ctime below it, and the parents' own change with every unrelated file, so each node also records its tool directories' inodes in a file.

**Wrong guess.** The scheduler first repeated that question while a node was live. A storage node whose agent has not started is live and never answers, which a test of queued jobs found.
