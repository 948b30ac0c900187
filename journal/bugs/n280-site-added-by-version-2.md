# N280: a restore leaves a site active that version 2 has added (partly fixed)

**Found by** a model tester of the upgrade.

**Symptom.** Version 2 took a backup, and removed and added a site. After the upgrade and a restore, `two_site_durability` was true while that site lacked 92 of 100 objects. The status was `degraded`.

**Cause.** The fix of N204 needs the site that joined last, and version 2 does not record it.

**Fix.** In a recovered cluster whose map records no return, `two_site_durability` is false while a storage node is down, has not checked its copies or lacks some.
Guessing the site was rejected: marking the complete one as `joining` would refuse the removal of the other.

**Cost.** In such a cluster, the field is also false during any later outage or repair of a storage node.

**Still open.** If only shards return to a backup from the time of the site's absence, their records name no node of that site, so no node lacks a copy. The placement scan repairs them, and the status does not know its progress.

**Tests.** `TestRestoreReportsNoDurabilityWhileANodeLacksCopies` and `TestKnownBugRestoreLeavesASiteActiveThatVersion2Added`. Both set up the state without running version 2.
