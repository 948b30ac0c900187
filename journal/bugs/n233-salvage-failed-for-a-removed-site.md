# N233: salvage failed while a removed site was down

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** After the loss and removal of a site, every `admin salvage` exited with 1, although it had salvaged everything in the survivor.

**Cause.** It asked each storage node that is not removed, and the removal of a site removes no node.

**Fix.** It skips and names the dead nodes of a removed site. Each confirmed write was also stored in the survivor. Live nodes of that site are still read, and a dead node of a data site is still an error.

**Cost.** None.

**Test.** `TestSalvageSkipsTheDeadNodesOfARemovedSite`.
