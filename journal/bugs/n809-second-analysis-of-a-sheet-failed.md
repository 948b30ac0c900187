# N809: a second analysis of a sheet failed

**Found by** a model tester of jobs.

**Symptom.** A job with another reduce command failed, and advised to delete the first analysis.

**Cause.** The deletion spared another reduce command, but the check for stale files did not.

**Fix.** One pass does both. Another command's file is stale only if its group has left the sheet. See [What jobs delete](../deletions-by-jobs.md).

**Test.** `TestReuseKeepsTheFilesOfOtherAnalyses`.
