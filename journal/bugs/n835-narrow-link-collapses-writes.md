# N835: a narrow link collapsed the writes

**Found by** a model tester of the network.

**Symptom.** After 20 s above the rate of the link between the sites, no PUT succeeded, even at 35% of it.

**Cause.** Hedges had no budget, nothing bounded the bytes in flight, and the copies of failed writes were still sent.

**Fix.** A window, a budget and a timeout in the send queue: see [the design](../narrow-link.md).

**Cost.** Once an overload has lasted 7 s, the excess gets `SlowDown` after 1 s instead of waiting for up to 8 s.

**Test.** `TestWritesBeyondLinkRateAreRefusedAsOverload`, `TestStoreWindowFollowsRate`, `TestOnlyFirstHedgeOfSilentNodeIsFree`, `TestExpiredRequestsAreNotSent`, and the soak's `narrow-link`.
