# N283: a repeated downgrade of a grant gets 503 during a site's loss

**Found by** a model tester of the operator's fixes.

**Symptom.** The first `admin grant add` took the write permission away. The same command then failed, as if the revocation had.

**Cause.** Only a change from write to read counted as a revocation, which needs no more than a majority.

**Failed attempt.** Every read grant that replaces a grant counted as one. A new grant then succeeded with one site too: its first attempt is applied although it gets 503, and the retry found it.
The map does not show which grants both sites hold. The change was undone, and the bug is **open**.

**Test.** `TestKnownBugRepeatedDowngradeNeedsBothSites`.
