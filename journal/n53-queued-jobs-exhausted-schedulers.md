# N53: queued jobs exhausted every scheduler's memory

**Found by** a model tester of overload.

**Symptom.** 150 queued jobs of 200,000 inputs killed a scheduler of 8 GiB, then the other one, and both again after a restart.

**Cause.** The only bound on listed inputs was for one job. Pausing each job earlier would not have been enough: a paused listing kept two decoded pages for each shard.

**Fix.** A scheduler has one budget of 480 MiB, counted in bytes because keys and sidecars vary. A job lists another page while it holds less than twice what is free, or less than 128 KiB, so none starves.
A paused scan keeps only its cursor, and a second pass counts the inputs for the status. The other things that grow with a job are bounded too: concurrent scans of inputs and of results,
the table of reusable results (256 MiB, plus one job's), and the set of finished inputs, which now holds hashes.

**Cost.** A paused job's inputs are scanned twice, and large inputs start first only within what has been listed. A job that reuses over 256 results may wait for other such jobs.
Each job still needs up to 1 MiB, and the number of jobs has no limit.

**Test.** `TestQueuedJobsShareTheSchedulersMemory`; `TestKnownBugJobCountHasNoLimit`.
