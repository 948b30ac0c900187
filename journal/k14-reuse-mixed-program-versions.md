# K14: `--reuse` mixed the results of program versions

**Found by** the project's own review.

**Symptom.** After an upgrade of a tool, a job with `--reuse` combined old and new results.

**Cause.** Nothing in a result described the node's programs.

**Fix.** A map's result has a checksum of the contents of the installed programs that its commands, `--init` and script assets name, and of those that such scripts name in turn. A node that computes another runs the task.
The heartbeat's digest of all programs' sizes would have missed a rebuild of equal size, and voided every result at each unrelated installation.

**Cost.** Ten bytes for each result, one search for each job and node, and one read of each version of a program. A node fetches the assets also if it only reuses.

**Still open.** Libraries and data files are not compared: only tracing every task would tell which it opens. Results of format version 2 have no checksum, and are reused.
Nodes that differ within one job get the [warnings](node-tools.md) that they had.

**Tests.** `TestReuseNeverMixesProgramVersions`; `TestKnownBugReuseIgnoresLibraries`.
