# K21: a frozen clock extends a read lease

**Found by** a model's review of the code and the documents.

**Symptom.** A hypervisor pauses a lease holder and hides the lost time. For up to 0.8 s afterwards, the holder can answer reads that miss confirmed writes.

**Fix.** Partial. A lease also ends by the wall clock. When that gains more than 50 ms on the boot clock, the host drops its leases, and a leader ignores the promises for its
earlier offers. The wall clock never shortens a promise, because a step on a healthy node would then let it commit without a holder.

**Cost.** One more clock read for each lease check; not timed. After a forward step of the wall clock, reads ask the leader for a few heartbeats.

**Still open.** Until the guest's wall clock is corrected, nothing on that machine shows the pause, so only a message can.

**Attempt.** In one build, every read asked the leader for a confirmed index. In three alternating runs of 200 GETs with 20 ms between sites, the p50 was 45.5, 28.5 and 44.4 ms, against 1.2, 2.2 and 1.6.
That removes the clock from these reads, and with it [reads within a site](../read-leases.md): `TestHolderOfEachSiteReadsWithoutRequest` failed. It was not kept, because the design allows leases
to assume a clock that counts suspended time.

**Test.** `TestWallClockEndsALeaseWhoseBootClockWasFrozen` and `TestStepOfTheWallClockVoidsEarlierPromises`. `TestFrozenClockExtendsALease` shows the rest.
All three move a holder's expiry or offset; none has run under a hypervisor.
