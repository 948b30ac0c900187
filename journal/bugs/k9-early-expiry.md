# K9: a clock that was behind could expire versions early

**Found by** a model's review of the docs, which stated the limit.

**Symptom.** In the test, a version that a slow writer replaced just after an outage of 100 days was deleted at once by a rule of 30 days.

**Cause.** A version's date is the later of its writer's clock and the shard's last clock record. After an outage that record is old, and at first there is
none.

**Fix.** The shard's header lists the intervals of 10 minutes or more between records. A date in one counts from its end, and every expiry waits 10 minutes,
which covers the shorter intervals. The record is now the median of the replicas' clocks, so both clocks of one site may be wrong.

Dating writes by the leader's clock too was rejected: the leader can be on the writer's machine.

**Cost.** A version that was replaced in the last 10 s before an outage counts from its end. The header grows by up to 16 intervals, in format 3.

**Test.** `TestWriterWhoseClockIsBehindCannotAdvanceAnExpiry`, which also runs the background schedule.
