# N73: commands hung for 15 minutes, or gave up after 1 s

**Found by** a model tester of the clients.

**Symptom.** With all gateways paused, a copy, a submission and a cancellation hung. A command that started while its only gateway restarted failed after 1 s.

**Cause.** A failed health check ended a long call only if another gateway answered. A special timeout applied until the first reply, which is every command's case.

**Fix.** A long call ends when its gateway has answered nothing, health checks included, for 20 s. The special timeout is deleted.

**Cost.** A wrong endpoint is reported after 20 s.

**Test.** `TestLongCallEndsWhenItsGatewayIsSilent` and `TestFirstCallOutlastsAGatewayRestart`, on a simulated clock.
