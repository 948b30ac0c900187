# N16: a job started after its submission was rejected

**Found by** a model tester of request histories.

**Symptom.** Attempt 1 waited in a paused gateway, and attempt 2 got 400 for an empty prefix. Attempt 1 later started the job, which overwrote a confirmed object.

**Cause.** A rejection stored nothing, and a submission had no deadline.

**Fix.** Submissions and retries have the deadline of other writes. Before it rejects a resent attempt, the gateway stores its invocation ID and number in the job's record, and no attempt up to that number can replace the record.
Rejecting the token for good would have been simpler, but a script that repeats `job submit --token T` after fixing the cause must succeed.

**Cost.** The rejection of a resent attempt is a write, and leaves a row.

**Test.** `TestRejectionVoidsEarlierAttemptsOfASubmission`.
