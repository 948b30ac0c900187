# N146: `site remove` did not say that the survivor lacked copies

**Found by** a model tester of the operator's tools.

**Symptom.** With a storage node of the survivor down, the plan did not mention that some objects then exist only in the removed site.

**Cause.** The plan counted only the nodes that new writes need.

**Fix.** It names each such node, and says to keep the removed site's disks. It is no refusal, because the removal deletes no last copy and is the only way to resume writes. No cost.

**Test.** `TestSiteRemovalNamesADeadStorageNodeOfTheSurvivor`.
