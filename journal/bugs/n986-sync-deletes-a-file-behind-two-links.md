# N986: sync --delete deletes a file that is excluded through two links

**Found by** a model tester of the fix of N890.

**Symptom.** With `--exclude 'latest/bams/*.bam'`, where both directories are links, the files are deleted and the status is 0.

**Cause.** The second walk of the destination knows the paths through one link only.

**Tried, and undone.** Repeating the walk for up to four links took over 10 s if 20 directories link to their parent, and missed a case in which the count of paths stayed equal.
The same change let an excluded link protect less, and then `--exclude 'alias/*'` deleted files.

**Fix.** The patterns are [followed through the links](../deletions-through-links.md), instead of listing a file's paths. That also keeps the target of an excluded link to a file,
and a link out of the destination with excluded files behind it, both of which the second walk had no rule for.

**Tests.** `TestSyncKeepsWhatAnExcludedPathNeeds`, `TestSearchForExcludedPathsIsBounded`, `TestExtraFilesFollowTheirModel`.
