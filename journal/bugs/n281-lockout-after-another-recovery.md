# N281: a restore after another recovery still locked out every user

**Found by** a model tester of the fix of [N276](n276-restore-locked-out-every-user.md).

**Symptom.** After a restore without a backup, the restore of a backup whose keys `secrets.key` no longer opens exited 0, and no key worked.

**Cause.** The check counted the current keys as kept, but a restore keeps none from another recovery epoch.

**Fix.** It ignores them if the backup's settings, in the same chunk as its keys, name another epoch.

**Cost.** None.

**Test.** `TestRestoreRefusesABackupWhoseKeysCannotBeOpened`.
