# K14: `--reuse` mixed the results of program versions

**Found by** the project's own review.

**Symptom.** After an upgrade of a tool, a job with `--reuse` combined old and new results.

**Cause.** Nothing in a result described the node's programs.

**Fix.** A map's result has a checksum of the contents of the installed programs that its commands, `--init` and script assets name, and of those that such scripts name in turn. A node that computes another runs the task.
The heartbeat's digest of all programs' sizes would have missed a rebuild of equal size, and voided every result at each unrelated installation.

**Cost.** Ten bytes for each result, one search for each job and node, and one read of each version of a program. A node fetches the assets also if it only reuses.

**Second fix.**

| Case | Now | Rejected |
| --- | --- | --- |
| Libraries and data files under `--reuse` | The reusing node compares their inodes' change times with the earlier job's submission. That costs other jobs nothing, and covers the results of format version 2 | A digest in each result needs a walk of a conda environment for every job. Watching all of `/usr` voids every result at each installation |
| Nodes with different tools | The scheduler fails a result whose programs in tool directories differ from those of the job's first result. So does a node on which one is replaced during the job. A holder with other programs declines pieces | The same for `/usr` would fail every job during each rolling security update |
| An old mawk | A task that names awk on a node without gawk fails if its stdout has `3e+09` or `2147483647` | Refusing awk there breaks the README's example on a laptop |

**Cost.** Six bytes for each result, and a `stat` of each named tool for each task. A job with `--reuse`, or a retry, walks the watched directories once on each node. An update of libc, or a node installed since, runs the tasks again.
A node without gawk searches each task's stdout.

**Third fix.** Within a job, nodes also compare the files that it names in tool directories, such as a genome, a JAR or a script without `x`, and the shared libraries that its programs' run paths select there.
A file counts by its size and first 256 MiB, so that no job waits for a terabyte to be read. An empty file does not count. A named file that differs on purpose, as a licence may, now fails the job.

Comparing the system's programs too was built and withdrawn. A rebuild of `wc` that behaved the same, installed during a job, failed 40 of its 48 tasks.
Nodes with different releases or processors would fail every job, and no comparison of bytes can tell whether two programs compute the same.

**Still open.** Within one job, the nodes' system files, and the files that it does not name, are not compared, and get the [warnings](../node-tools.md) that they had. `--reuse` misses a file below `/usr` that a program finds by another name than its own.
Only tracing every task would tell which it opens. A mangled integer that stays inside a pipeline or goes to a named file gets only the warning.

Comparing whole tool directories between nodes was measured and rejected. Two runs of `python3 -m venv` at one path differed in 411 of 859 files, all of them compiled modules, so a digest of contents would fail every job on nodes that were installed alike.
Names and sizes agreed, but they miss a masked genome of equal size, and differ as soon as one node caches another module.

**Tests.** `TestReuseNeverMixesProgramVersions`, `TestReuseNoticesChangedDataFiles`, `TestChangeSearchFindsSharedLibraries`, `TestJobNeverMixesTheToolsOfTwoNodes`, `TestToolThatIsReplacedDuringAJobFailsItsTasks`, `TestToolsAndAssets`, `TestJobNeverMixesTheVersionsOfANamedFile`, `TestToolFilesIncludeSharedLibraries`; `TestKnownBugJobMixesTheDataFilesOfTwoNodes`.
