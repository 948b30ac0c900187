# N208: a graceful restart during a site loss sometimes stopped reads

**Found by** a model tester of graceful restarts.

**Symptom.** With one data site lost, about 5 of 290 graceful restarts of a metadata node on busy cores left its groups without a quorum.

**Cause.** The [farewell](k27-restart-during-a-site-loss.md) was a one-way message, and the transport closed without writing its queues. One missing copy makes the next incarnation wait as after a crash.

**Fix.** The farewell is a call. The stop waits for each recipient's reply, for up to three attempts and 2 s. A repeated farewell is as harmless as a late one, which `test/model/shutdown_record.pml` now checks.

**Cost.** A stop takes one more round trip, 0.2 s if a recipient is down, or 2 s if it is silent.

**Evidence.** The cause was read from the code. The tester's script passed 300 restarts with the fix, but on other cores also 420 without it. A short cut of the link during the stop did not reproduce it either.

**Test.** `TestStopWaitsForTheDeliveryOfItsFarewell`.
