# N834: followers of large jobs delayed other users' `run`

**Found by** a model tester of limits.

**Symptom.** Six followers of jobs with 10 million tasks delayed another user's `run` by 25 s after its job's end, and took the gateway to 5.2 GB.

**Cause.** Every follower waited for one of two slots to list its job's tasks, without watching the job. The bound on a listing counted only the bytes of its keys.

**Fix.** A job of up to 4,096 tasks needs no slot, and the end of a larger one ends its follower's wait and listing. A key counts 48 bytes more, a job whose count already exceeds the bound
is not listed, and the hashes that remain are reserved.

**Cost.** The outputs of a job with over 2 to 5 million tasks, by the length of its keys, follow its end.

**Test.** `TestReadersOfJobsReserveMemoryAndDoNotBlockEachOther`.
