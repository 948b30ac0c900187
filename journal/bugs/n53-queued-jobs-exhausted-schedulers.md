# N53: queued jobs exhausted every scheduler's memory

**Found by** a model tester of overload.

**Symptom.** 150 queued jobs of 200,000 inputs killed a scheduler of 8 GiB, then the other one, and both again after a restart.

**Cause.** The only bound on listed inputs was for one job. Pausing each job earlier would not have been enough: a paused listing kept two decoded pages for each shard.

**Fix.** A scheduler has one budget of 480 MiB, counted in bytes because keys and sidecars vary. A job lists another page while it holds less than twice what is free, or less than 128 KiB, so none starves.
A paused scan keeps only its cursor, and a second pass counts the inputs for the status. The other things that grow with a job are bounded too: concurrent scans of inputs and of results,
the table of reusable results (256 MiB, plus one job's), and the set of finished inputs, which now holds hashes.

**Cost.** A paused job's inputs are scanned twice, and large inputs start first only within what has been listed. A job that reuses over 256 results may wait for other such jobs.

**Second fix.** Each job still needs up to 1 MiB, so a cluster runs at most 4,000, which one scheduler of 8 GB can take over. A user may have 3,000, so that none excludes the others.
The gateway counts the active records when it starts a job itself, and a scheduler with 500 jobs leaves every start to it. Counting at each submission would add a read of all shards to every job.
A count in the scheduler alone would miss the jobs that gateways start while it does not answer.

**Cost.** 3,200 submissions by 16 clients took 166 s instead of 102 s, in one run each with the whole cluster on four cores; the first 400 took as long as before. Each retry lists the active jobs. That run admitted 3,006 jobs.

**Tests.** `TestQueuedJobsShareTheSchedulersMemory`, `TestRunningJobsAreLimited` and `TestFullSchedulerLeavesTheStartToTheGateway`.
