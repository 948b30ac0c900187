# K21: a frozen clock extends a read lease (open)

**Found by** a model's review of the code and the documents.

**Symptom.** A hypervisor pauses a lease holder and hides the lost time. For up to 0.8 s afterwards, the holder can answer reads that miss confirmed writes.

**Why it is open.** By reasoning: such a guest cannot observe the pause without a message. Its wall clock is corrected only later, so a second clock narrows
nothing reliably. The only fix is a round to a majority for each read, which would add a round trip between the sites to every read.

**Test.** `TestKnownBugFrozenClockExtendsALease` blocks a holder's event loop and moves its expiry.
