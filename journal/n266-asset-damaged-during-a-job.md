# N266: tasks read an asset that was damaged during their job

**Found by** a model tester of jobs, as a lead.

**Symptom.** One byte of a node's cached asset changed while a task ran. The job succeeded with 599,999 of 600,000 lines.

**Cause.** A node verified an asset once for each job.

**Fix.** It verifies the job's assets again after a task, and on a mismatch fetches the asset anew and repeats its unreported tasks. The next verification waits 20 times as long as the last took.

**Cost.** Up to a twentieth of a core for each job with assets on a node. Its tasks that end during a verification wait for it.

**Still open.** A task that ends within that wait is not covered. Covering each would read a genome's gigabytes for every task of a few milliseconds.

**Tests.** `TestAssetThatIsDamagedDuringATaskGivesNoWrongAnswer`; `TestKnownBugAssetDamageBetweenVerificationsIsMissed`.
