# N927: a job on the host can mix versions of a library, a module or a data file

**Found by** a model developer, as the rest of [K14](k14-host-programs-were-mixed.md). It is open.

**Symptom.** A script sources a file that is replaced during the job. The job succeeds with results of both versions.

**Cause.** Only executed files are compared. [The journal](../host-programs.md#what-is-not-compared) says why.

**Test.** `TestKnownBugUpdatedModuleOfTheHostIsMixed`.
