# N149: a restore revived removed administrators, or left the operator without a key

**Found by** a model tester of the fix of K7.

**Symptom.** The first administrator had rotated its key, and the gateways had restarted. After a restore, a removed administrator's key worked again; or, if that user still existed, only its key did.

**Cause.** A saved map has no secret of a later key, and one flag for all administrators decided whether their revoked keys stayed.

**Fix.** The decision is made for each user. An administrator that still exists and would have no key keeps one: the initial key, which signs the restore, or its oldest if no administrator has any.

**Cost.** That one revoked key works until it is revoked again.

**Test.** `TestAmendedBackupKeepsOnlyTheRevokedKeysThatAdministratorsNeed`.
