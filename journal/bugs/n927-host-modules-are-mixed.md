# N927: a job on the host mixed versions of a library, a module or a script (partly open)

**Found by** a model developer, as the rest of [K14](k14-host-programs-were-mixed.md).

**Symptom.** A script sources a file that is replaced during the job, or that differs between nodes. The job succeeded with results of both versions.

**Cause.** Only executed files were compared.

**Fix.** A traced process stops at each `open` for reading, and the host's files are compared as its programs are. [The journal](../host-programs.md#opened-files) has the options and the cost.

**Three gaps of that fix,** found by a model tester of it. A worker that read a host file in each short task lost its stops, and a later update passed: the runner now looks at such files before each result.
And the runner's interpreter opened a file of a tool directory below `/tmp` as the task's own, without recording it.
A worker that had not reported yet [stood for others](../host-programs.md#opened-files), so a crash could lose the only report.

**Still open.** Above all, binary data that differs between nodes. Nothing tells a genome's index from a cache that each node has generated, and comparing those would fail right jobs.

**Tests.** `TestJobFailsIfItsModuleIsUpdated`, `TestJobFailsOnlyIfItsNodesDifferInAModuleThatItUses`, `TestEachOpenedFileOfTheHostIsReported`, `TestChangeOfAnOpenedFileIsReportedOnEveryPath`,
`TestWorkerWithoutStopsReportsAChangedModule`, `TestWorkerWithoutStopsReportsAFileThatEachTaskReads`; `TestKnownBugBinaryDataOfTheHostIsNotCompared`.

**A regression, N1174.** A model tester of the last fixes replaced the middle of a FASTA file of 2 MiB during a job, which succeeded: the digest had just been reduced to both ends.
A sandbox that has opened such a file now reports a new modification time as a change. So reinstalling the same large file during a job fails that job, as it does for binary data. `TestChangeInTheMiddleOfLargeTextIsReported` shows it.
