# N852: a worker's exit after its answer failed that task

**Found by** a model tester of tasks.

**Symptom.** A worker under bash answered with status 0 and exited with 75. About 1 task in 400 failed.

**Cause.** The runner took bash's record of the exit without knowing whether that preceded the answer.

**Fix.** Before the tracer handles an event, the runner looks for the answer. The process is stopped until then, so an answer that has arrived precedes the event, which then only ends the worker.

**Cost.** One `ioctl` for each event of a worker's processes.

**Test.** `TestWorkersExitAfterItsAnswerFailsNoTask`.
