# N1245: a test of the upgrade killed no node

**Found by** a model developer, who copied its set-up and saw a fix have no effect.

**Symptom.** `TestInterruptedPublicationOfVersion3IsCompleted` passed without running the current code.

**Cause.** It called `Kill` without targets, which names no node. The restart then found all nodes running, and version 3 finished the job.

**Fix.** The test names the three sites. The current code completes the interrupted publication, so the product had no fault. No other test has such a call.
