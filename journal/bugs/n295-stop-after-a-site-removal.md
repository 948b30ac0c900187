# N295: a stop just after `site remove` left no quorum

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** West was lost and removed. All nodes were stopped at once, by SIGTERM or SIGKILL, and no group had a leader after their start.

**Cause.** The command returned once the map had changed. The groups remove the site's voters over the next seconds, and until then a restart is [K27](k27-restart-during-a-site-loss.md).

**Fix.** The command waits until no surviving replica counts a voter in that site, and warns if 10 s do not suffice. A stop during the command remains K27.

**Cost.** The command takes about 3 s longer. Writes resume as early as before.

**Test.** `TestSiteRemovalReturnsAfterItsVotersHaveLeft`.
