# N874: two wrong clocks of five ended a compliance retention

**Found by** a model tester of the core.

**Symptom.** One site's time was ahead, and the link was down for 4 s. A locked version was deleted ten minutes early.

**Cause.** The time was the median of the replicas that answered, which were that site's two and the witness.

**Fix.** A time counts once a majority of all replicas has reached it. Lifecycle expiry uses the same reading.

**Cost.** With two replicas silent, one slow clock delays an expiry. With three, such a deletion gets 503, as every write does.

**Test.** `TestMinorityOfWrongClocksCannotAdvanceExpiryWhileOthersAreSilent`.
