# N887: job retry never warned of a row's replaced object

**Found by** a model tester of the clients.

**Symptom.** A retry of a failed row of `--tasks` succeeded on the old bytes of a replaced object, without the documented warning.

**Cause.** The comparison ended at the first result whose input is no URL. A row's result has no ETags.

**Fix.** The objects of each failed row's cells, also of prefixes and globs, are compared by time with the first job's submission, or the end of the jobs that it waited for.
That needs no new field, and so covers earlier jobs. It is only a warning, so the clocks of two gateways may decide it. Sidecars are not compared, for any kind of job.

**Test.** `TestJobCommands`.
