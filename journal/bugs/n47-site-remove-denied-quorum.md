# N47: `site remove` denied a quorum that existed

**Found by** a model tester of the operator's tools.

**Symptom.** In a cut between the data sites, the removal was refused for lack of a quorum, and recommended `--force`, which then promoted replicas of groups
that were serving.

**Cause.** It counted only the leaders that answered the gateway.

**Fix.** As in the status, a group has a quorum if a replica still follows a leader after the election timeout. That leader learns of the removal through the
witness, and hands over. No cost.

**Test.** `TestSiteIsRemovedWithoutForceWhileOnlyTheWitnessHearsItsLeaders`.
