# N307: `s5cmd cat` exits 0 with part of an object

**Found by** a model tester of the clients. **Open.**

**Symptom.** After a gateway's restart, or if its reader paused for over 2 minutes, `s5cmd cat` printed 3% of an object and exited 0.

**Cause.** The fault is s5cmd's, inferred from its behavior: it fetches the broken range again from its start, and prints nothing more.

**Why it is open.** Every reply is right. A gateway that has crashed can do nothing, and the repeated request is the same as a first one.
A longer idle limit would remove one trigger, but would let stalled clients hold a gateway's memory. No fix was built.

**Test.** `TestKnownBugS5cmdCatTruncatesAfterABrokenConnection`.
