# N777: a job deleted the files of another step

**Found by** a model tester of jobs.

**Symptom.** A job in which no command ran deleted every `.bam` of a job with other maps. A reducer with another `--env`, asset or image did the same (E48).

**Cause.** A connected job counted whatever its maps were, and a stage's digest covers only its commands.

**Fix.** `IsSameAnalysis` must hold. See [What jobs delete](../deletions-by-jobs.md).

**Test.** `TestReuseKeepsTheFilesOfOtherAnalyses`.
