# N280: a restore leaves a site active that version 2 has added (open)

**Found by** a model tester of the upgrade.

**Symptom.** Version 2 took a backup, and removed and added a site. After the upgrade and a restore, `two_site_durability` was true while that site lacked 92 of 100 objects. The status was `degraded`.

**Cause.** The fix of N204 needs the site that joined last, and version 2 does not record it.

**Why it is open.** No fix was built. The map does not say which site returned, or whether one did. A guess could mark the complete site as `joining`, which would then refuse the removal of the other.

**Test.** `TestKnownBugRestoreLeavesASiteActiveThatVersion2Added`, which sets up that state without running version 2.
