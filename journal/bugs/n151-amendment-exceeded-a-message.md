# N151: no restore worked with 64 MiB of lifecycle rules

**Found by** a model tester of the fix of K7.

**Symptom.** `admin restore` failed with `message ... exceeds the limit`. A configuration over the limit of lifecycle rules got 500.

**Cause.** The amendment carried every rule in one message. The gateway did not translate the control group's refusal.

**Fix.** The amendment carries one digest for each bucket. The refusal is a 400.

**Cost.** Any change of a bucket's rules since the backup disables all of them, and a later bucket has none.

**Test.** `TestAmendmentOmitsLifecycleRules` and `TestLifecycleRulesOverTheOwnersLimitAreABadRequest`.
