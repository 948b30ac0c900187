# N205: `site remove` did not warn of the copies of a removed node

**Found by** a model tester of the operator's tools.

**Symptom.** After a `node remove --force` in the survivor, 50 of 150 objects existed only in the other site, and its removal gave no warning.

**Cause.** The check of [N146](n146-site-removal-hid-missing-copies.md) skipped removed nodes, and live ones that had not yet compared their disks with the records.

**Fix.** It names those too, if a record names them or a shard does not answer.

**Cost.** Up to 2 s for a plan without a quorum.

**Test.** `TestSiteRemovalNamesARemovedNodeThatRecordsStillName`.
