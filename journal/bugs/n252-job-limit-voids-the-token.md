# N252: the limit of running jobs voided a submission's token

**Found by** a model tester of the clients.

**Symptom.** A script that submitted with curl got `Conflict` at the limit, waited, and then got `Conflict` for ever.

**Cause.** The refusal has to leave a record, because a slow scheduler may still claim the job. Only a request with an invocation ID left one that a later submission may replace.

**Fix.** A request without an ID leaves such a record too, under a placeholder.

**Cost.** A delayed duplicate of the refused request can start the job, as after any other refusal [without an ID](../../docs/guarantees.md#without-an-invocation-id).

**Test.** `TestRunningJobsAreLimited`.
