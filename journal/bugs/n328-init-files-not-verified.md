# N328: tasks read a damaged file of `--init`

**Found by** a model tester, as a lead from reading.

**Symptom.** One byte of a file that `--init` had written changed on the node's disk. The job succeeded with that byte in its output.

**Cause.** Those files had no checksum.

**Fix.** The node computes one over all of them when `--init` has ended, and verifies it [with the assets](n266-asset-damaged-during-a-job.md). On a mismatch it drops the job, so `--init` and its unreported tasks run again.

**Cost.** One read before the first task, and then as for assets. A job of one task with a GiB from `--init` took 2.0 to 2.7 s instead of 1.5 to 1.6, and with 30,000 small files 2.7 to 3.2 instead of 2.5 to 2.9, in three runs each on three cores of a busy machine.

**Still open.** The wait between verifications applies here too. Each reads at most `--disk` bytes, since a sparse terabyte would stall the job, and skips what the node cannot open.

**Tests.** `TestDamagedInitFileGivesNoWrongAnswer`, `TestOnlyDamageFailsTheVerificationOfInitFiles`; `TestKnownBugInitFileBeyondTheDiskLimitIsNotVerified`.
