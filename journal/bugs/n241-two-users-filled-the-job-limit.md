# N241: two users could exclude all others from jobs

**Found by** the project's own review of [N53](n53-queued-jobs-exhausted-schedulers.md), whose fix caused it.

**Symptom.** With 3,000 running jobs of one user and 1,003 of another, a third user's first job was refused.

**Cause.** The limit for a user left room only against one such user.

**Fix.** The cluster's last 500 jobs go to users with fewer than five. Filling it now takes over 100 users.

**Cost.** The second user got 503 jobs.

**Test.** `TestRunningJobsAreLimited`.
