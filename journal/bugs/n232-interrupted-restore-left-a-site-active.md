# N232: an interrupted restore left a returned site active

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** The shards returned to a backup from before `site add`, and the command was killed after their promotions. The status showed `two_site_durability`, while 29 of 40 objects had no copy in that site.

**Cause.** Only the last step of the request made the site join again, and fenced the restored shards.

**Fix.** The map records the sum of the shards' recovery generations at the end of a site's return. The controller makes the site join again when it sees a higher sum.
A change of that sum also repeats the fences and restarts a scan that is in progress.

**Cost.** After an interruption the site stays `active` until the next step of the controller, about a second after the shard has a leader.

**Test.** `TestReturnedSiteIsScannedAgainAfterAnInterruptedRestore`.
