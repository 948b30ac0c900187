# N857: the status was healthy with four voters

**Found by** a model tester of the operator's tools.

**Symptom.** After a drain of the witness and `site add`, the status was `healthy`, and the loss of a site stopped all reads.

**Cause.** The status checked each replica, and not their number.

**Fix.** Fewer than five are `degraded`, and `site add` warns if the witness has no usable node.

**Test.** `TestHealthNeedsFiveVotersInEachGroup`.
