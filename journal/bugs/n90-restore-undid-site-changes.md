# N90: a restore undid a site's removal or return

**Found by** a model tester of the operator's tools.

**Symptom.** A backup was taken while a site was removed. After the site's return, a restore of the control group removed it again without a word, and the
intact shards unlinked their copies there.

**Cause.** The data sites are rows of the map, and the nodes acted on the restored rows at once.

**Fix.** Every node saves the topology. The restoring gateway sends its own with the backup. If that is newer and has other sites, it replaces the backup's
before the database is installed. A returned site is `joining` again, because a restored shard may have no copies in it.

**Cost.** One more scan of that site.

**Test.** `TestRestoreKeepsTheLaterRemovalAndReturnOfASite`.
