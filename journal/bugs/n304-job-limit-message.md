# N304: the refusal of a job named a misleading limit

**Found by** a model tester, as a lead.

**Symptom.** A nearly full cluster answered that "the user has 506 and the limit is 5".

**Cause.** The rule for the cluster's last 500 jobs shared the message of the two fixed limits.

**Fix.** Its message gives the cluster's count and limit, and says for whom the rest are reserved.

**Test.** `TestRunningJobsAreLimited`.
