# N205: `site remove` ignored the copies of a removed node

**Found by** a model tester of the operator's tools.

**Symptom.** After a `node remove --force` in the survivor, 50 of 150 objects existed only in the other site, and its removal gave no warning.

**Cause.** The check of [N146](n146-site-removal-hid-missing-copies.md) skipped removed nodes, and live ones that had not yet compared their disks with the records.

**Fix.** It checks those too, and refuses the removal without `--accept-data-loss`.

**Cost.** That of N146.

**Test.** `TestSiteRemovalNamesARemovedNodeThatRecordsStillName`.
