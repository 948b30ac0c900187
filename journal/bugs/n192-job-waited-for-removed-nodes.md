# N192: a job waited for an input on removed nodes

**Found by** a model tester of the operator's tools.

**Symptom.** A job never ended if both nodes of an input had been removed with `--accept-data-loss`.

**Cause.** A removed node counted as unreachable, and a task waits for an unreachable copy.

**Fix.** A job's reads skip the copies on removed nodes, so the task fails with `InputUnavailable` if no other is intact.
Named files had the same fault, also for copies that their nodes report absent: their reuse or publication was repeated without end. A task whose reused file is lost now runs again, and a lost staged file fails the job.
A file that was reused at its key counted as intact on its record alone; its first byte is now read.

**Cost.** One read for each file that is reused at its key. Damage further into all copies of such a file is left to the scrub.

**Tests.** `TestInputOnRemovedNodesIsUnavailable` and `TestTaskWhoseReusedFileIsOnRemovedNodesRunsAgain`.
