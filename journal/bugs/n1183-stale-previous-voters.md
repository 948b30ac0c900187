# N1183: a rollback waited for the voters of its plan

**Found by** a model tester's reading of the fix of [N1061](n1061-rollback-served-in-a-minority.md). It is shown in a unit test, and not on a cluster.

**Symptom, by reading.** A group has three voters when a rollback's gateway makes its plan, and five once `site add` has proceeded. The installing site is then cut off.
Its two replicas are a majority of the three, and serve the backup. The other three are a majority of the five, and continue the earlier epoch.

**Cause.** The previous voters came from the plan, and the fences and the check of the locks lie between that and the suspension.

**Fix.** They are those of the suspended replica that has applied most. It need not lead, because a suspended leader steps down.
A change that is not applied yet does no harm: a majority of the voters before it meets every majority after it.

**Not a fault.** The restored membership keeps the list until its first change, so a restart before then waits for those voters again. That costs time, and a forced recovery or another installation replaces the list.

**Test.** `TestPreviousVotersAreThoseOfTheSuspension`.
