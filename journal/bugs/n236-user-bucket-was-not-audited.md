# N236: the creation of a user's own bucket was not audited

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** `admin audit` had no record of `mobula-user-N`.

**Cause.** A submission or an upload of assets creates it as a side effect, and only the submission was recorded.

**Fix.** The gateway records a `CreateBucket` with the status of the creation, also if the submission is then refused.

**Cost.** None.

**Test.** `TestCreationOfAUsersOwnBucketIsAudited`.
