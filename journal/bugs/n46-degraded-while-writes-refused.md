# N46: the status was degraded while every write was refused

**Found by** a model tester of the operator's tools.

**Symptom.** After `site remove`, one of the survivor's two storage nodes was down. No write succeeded, and the verdict was `degraded`.

**Cause.** The verdict required one live storage node in a site, and a write needed two.

**Fix.** It compares each data site's live, active nodes that have free space with the most copies that any bucket needs there. No cost.

**Test.** `TestStatusIsReadOnlyWhileALoneSiteLacksASecondStorageNode`.
