# N77: `job ls` scanned every job that was ever submitted

**Found by** a model tester who read the code.

**Symptom.** None was observed. At millions of jobs, `job ls` and the CPU report would exceed their 9 s for everyone, and `job rm` would not help.

**Cause.** A removed job's tombstone stayed in the table that listings scan.

**Fix.** Tombstones have their own table. Only the CPU report scans it, in bounded memory and with a timeout for each page. They cannot be deleted: they refuse the job's token, and hold its outputs' provenance.

**Cost.** Format version 3. Tombstones of earlier versions stay where they are. Each shard still keeps a row of about 30 bytes for each job, which nothing scans.

**Test.** `TestListingsDoNotScanRemovedJobs`.
