# N266: tasks read an asset that was damaged during their job

**Found by** a model tester of jobs, as a lead.

**Symptom.** One byte of a node's cached asset changed while a task ran. The job succeeded with 599,999 of 600,000 lines.

**Cause.** A node verified an asset once for each job.

**Fix.** It verifies the job's assets again after a task, and on a mismatch fetches the asset anew and repeats its unreported tasks. The next verification waits 20 times as long as the last took.

**Cost.** Up to a twentieth of a core for each job with assets on a node. Its tasks that end during a verification wait for it.

**Still open.** A task that ends within that wait is not covered.

**Failed attempt.** A verification after every task. With an asset of 128 MiB, 400 short tasks took 2.4 to 2.6 s instead of 0.4 to 0.7 s, in four runs each. That cost grows with the asset, and a genome has gigabytes.

**Tests.** `TestAssetThatIsDamagedDuringATaskGivesNoWrongAnswer`; `TestKnownBugAssetDamageBetweenVerificationsIsMissed`.

This describes version 3. [Version 4](../node-health.md) replaces it.
