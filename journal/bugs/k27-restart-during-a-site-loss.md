# K27: a restart during the loss of a site stopped reads

**Found by** a model's review of the code and the documents.

**Symptom.** With one data site down, a restarted replica never ended its probe, and its group had no quorum.

**Cause.** That replica and the two silent ones are a majority. They may have elected a leader or committed an entry that its disk has forgotten, and the two that
answer cannot know. A marker of a clean stop would be rolled back with the disk.

**Fix.** For graceful stops. The replica leaves its final term and log position in the memory of its site's other voter and of the witness (`shutdown_record.go`). If both return
it, the next incarnation takes it as the result of its probe, so it still trusts nothing on its disk. Every probe reaches one of the two, so an incarnation in between makes that one drop it.
The recipients are fixed in the message: if any two peers sufficed, two incarnations could each use a different pair.

**Cost.** Two small messages at a stop. `test/model/shutdown_record.pml` checks the argument.

**Still open.** After a crash nobody knows the final state. The same holds after a power loss of one site and the witness. A witness that stops before the loss [must choose a site](n167-witness-chose-the-lost-site.md).

**Test.** `TestGracefulRestartDuringASiteLossKeepsReads`, `TestGracefulRestartsDuringASiteLossKeepTheQuorum`, `TestFarewellKeepsAnOldDiskFromElectingALogWithoutItsEntry` and
`TestFarewellServesOnlyTheNextIncarnation`. `TestCrashDuringASiteLossStopsReads` shows the rest.
