# N204: a site that had returned since the backup was `active` without its copies

**Found by** a model tester of the operator's tools.

**Symptom.** After a backup, the removal and return of a site, and a restore, `two_site_durability` was true while that site lacked 194 of 200 objects.

**Cause.** The amendment compared only the sets of data sites, which were equal again. A restore of shards alone changed no site at all.

**Fix.** The map records the site that joined last. Every restore makes it join again, in a new placement epoch, so that all shards are scanned.
Comparing the backup with the time of the return was rejected: a shard's old replica has no version of the map.

**Cost.** One scan after each restore of a cluster that has ever added a site. It ends only once the objects without bytes have been deleted.
An interrupted restore was [N232](n232-interrupted-restore-left-a-site-active.md). A site that finished joining under version 2 is [not recorded](n280-site-added-by-version-2.md).

**Test.** `TestSiteThatReturnedAfterTheBackupJoinsAgain`.
