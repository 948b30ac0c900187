# N319: two more restores lock out every administrator (open)

**Found by** a model tester of the operator's tools.

**Symptom.** After the replacement of `secrets.key`, a restore from earlier metadata disks exited with 0 and no key worked. So did a backup's restore that left only an ordinary user a key.

**Cause.** The check of [N276](n276-restore-locked-out-every-user.md) sees only an uploaded backup, and accepts any user's key.

**Why it is open.** No fix was built. A gateway has no call that reads a stopped replica's keys. In both cases a refusal would only name the remedy earlier: the old block of `secrets.key` restores access afterwards too, as the tester observed.

**Test.** `TestKnownBugRestoreFromReplicasOfAnEarlierSecretsKeyLocksOutEveryUser`, for the first case.
