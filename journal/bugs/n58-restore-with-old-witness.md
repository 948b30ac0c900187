# N58: no restore worked while only the witness had an old disk

**Found by** a model tester of the operator's tools.

**Symptom.** `admin restore` and `admin status` failed at the lookup of the access key, until the last replica was erased too.

**Cause.** A restarted gateway followed only the empty replicas of its own site, and accepted the key of `administrator.toml` only if every replica was empty.

**Fix.** A node also follows other sites while no replica of its own has a map. A gateway that has read no current map since its start accepts that key, for the
recovery calls only, once every replica answers and the control group is known to have lost entries. The salvage after a restore no longer waits for the cluster
when the restore has undone the caller's key.

**Cost.** In that state the first key works although the old replica may record its revocation, as it already did when all replicas were empty. It needs
`administrator.toml` on the gateway.

**Test.** `TestRestoreWhileOnlyTheWitnessHasAnOldDisk`.
