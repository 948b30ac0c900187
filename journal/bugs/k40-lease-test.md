# K40: `TestLeasesOutliveSlowClients` failed once

**Found by** a run of the project's tests under load.

**Symptom.** A lease of 1 s expired although its client renewed it. With 40 copies on one core the test failed 1 of 240 runs, and with a SIGSTOP of 1.1 s, 8 of 8.

**Cause.** After a stall of the process, the lease's timer fired before the waiting renewals were read. A storage node that is paused for 30 s lost its transfers the same way.

**Fix.** The timeout passes in ten steps, and a stall takes only one. The test is unchanged, and passed 8 of 8 runs with the SIGSTOP.

**Cost.** A lease that is not renewed for 3 s wakes its timer.

**Test.** `TestLeaseExpiresAfterItsTimeoutInSteps`.
