# N914: two drains filled a site

**Found by** a model tester of the operator's tools.

**Symptom.** Each drain fitted, both were accepted, and every PUT of 1 MiB then failed in a `healthy` cluster.

**Cause.** A plan ignored what other draining nodes had yet to move, and only a site without any free byte counted as full.

**Fix.** The plan adds those bytes. It scans the other nodes' records only if their stored bytes would not fit. A site with under 2% and under 5 GiB free is `degraded`.

**Test.** `TestDrainCountsTheBytesOfAnEarlierDrain`, `TestNearlyFullSiteIsNotHealthy`.
