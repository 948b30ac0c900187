# N239: a job waited for an input in a removed site

**Found by** the project's own review of [N192](n192-job-waited-for-removed-nodes.md).

**Symptom.** After `site remove` and the loss of a disk in the survivor, a job over that disk's objects never ended.

**Cause.** The nodes of a removed site stay in the map, so their copies counted as unreachable.

**Fix.** Such a copy counts as absent while its node is down, so the task fails with `InputUnavailable`. A retry can read it if the node returns.

**Test.** `TestInputInARemovedSiteIsUnavailable`.
