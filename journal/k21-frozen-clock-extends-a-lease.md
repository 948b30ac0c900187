# K21: a frozen clock extends a read lease

**Found by** a model's review of the code and the documents.

**Symptom.** A hypervisor pauses a lease holder and hides the lost time. For up to 0.8 s afterwards, the holder can answer reads that miss confirmed writes.

**Fix.** Partial. A lease also ends by the wall clock. When that gains more than 50 ms on the boot clock, the host drops its leases, and a leader ignores the promises for its
earlier offers. The wall clock never shortens a promise, because a step on a healthy node would then let it commit without a holder.

**Cost.** One more clock read for each lease check; not timed. After a forward step of the wall clock, reads ask the leader for a few heartbeats.

**Still open.** Until the guest's wall clock is corrected, nothing on that machine shows the pause, so only a message can. Without leases, the GET p50 is
[23 to 43 ms instead of 1.6](read-leases.md). They stay, with their assumption.

**Test.** `TestWallClockEndsALeaseWhoseBootClockWasFrozen` and `TestStepOfTheWallClockVoidsEarlierPromises`. `TestKnownBugFrozenClockExtendsALease` shows the rest.
All three move a holder's expiry or offset; none has run under a hypervisor.
