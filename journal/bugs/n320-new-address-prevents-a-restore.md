# N320: an emptied metadata node's new address prevents a restore (open)

**Found by** a model tester of the operator's tools.

**Symptom.** Every metadata disk was lost, all nodes restarted, and the witness had a new address. `admin status` and `admin restore --force` could not authenticate.

**Cause.** An address spreads only through the control group, which is lost. A gateway admits the initial key only once every host of that group answers.

**Why it is open.** No fix was built. Admitting that key while a host is silent could revive it although an intact replica has revoked it. The remedy, `--seed`, was verified on real processes and is now documented.

**Test.** `TestEmptiedNodeAtANewAddressIsNotFoundWithoutASeed`.
