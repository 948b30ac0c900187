# N146: `site remove` gave up a site that held the only copies

**Found by** a model tester of the operator's tools.

**Symptom.** With a storage node of the survivor down, the removal succeeded although some objects existed only in the removed site, whose disks the operator may then empty.

**Cause.** The plan counted only the nodes that new writes need.

**Fix.** The removal needs `--accept-data-loss` unless the survivor confirms a copy of every blob. It scans only the nodes that are down, removed, repairing or not yet reconciled,
and stops at the first blob without another copy in the site. So a retired node, or a dead one in a bucket with two copies per site, blocks nothing.
Without a quorum it reads the surviving replica that has applied the most, which misses only the writes of the last moment. With consent, the records keep naming the removed site's copies,
and the survivor fetches them when those nodes run again.

**Failed attempt.** A warning from the nodes' states alone. It was printed after the change, and could not become a refusal: without a quorum it named every node that had ever been removed.

**Cost.** After the loss of a site and of a storage node in the other, writes resume only with the flag. The check takes up to 15 s; a large node that is still reconciling after that needs the flag too, or a wait.

**Test.** `TestRemovalOfTheOnlySiteWithCopiesNeedsConsent`, `TestSiteRemovalNamesADeadStorageNodeOfTheSurvivor` and `TestSiteRemovalAcceptsADeadNodeWhoseObjectsHaveASecondCopy`.
