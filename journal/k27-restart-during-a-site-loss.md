# K27: a restart during the loss of a site stops reads (open)

**Found by** a model's review of the code and the documents.

**Symptom.** With one data site down, a restarted replica never ends its probe, and its group has no quorum.

**Why it is open.** By reasoning: that replica and the two silent ones are a majority. They may have elected a leader or committed an entry that its disk has
forgotten, and the two that answer cannot know. Trusting the disk would let a rolled-back one lose a confirmed write. A marker of a clean stop is rolled back
with the disk.

**Test.** `TestKnownBugRestartDuringASiteLossStopsReads`.
