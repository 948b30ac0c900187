# K11c: corruption passes if the task stops before its checksum (open)

**Found by** the project's own review.

**Symptom.** `zcat | head -1` on a large gzip file with a corrupt first line prints that line, and succeeds.

**Cause.** gzip, xz and zstd have one checksum at the end of a member, and the check decodes only as far as the task has read.

**Attempt.** Checking the whole file after any read from its start, and failing for any corruption, does fix the test. On a file of 66 MB the task then took 145, 183 and 294 ms instead of 2.3 to 4.9 (a shared machine).
That grows with the file: minutes for a look at the first read of 40 GB. It also fails every right answer whose corruption lies beyond what was read, since a checksum does not say where that is.
A bound on the size would make the verdict depend on it, and leave the files that matter. So it was not kept.

**Fixed in part.** A truncation of zstd with a dictionary, or of xz with a filter that the decoder lacks, passed too. The check now follows the blocks of the one, and verifies the last footer of the other.
The attribute of an intact file has a new name, since an earlier check may have marked such a file. `TestEveryTruncationIsFound` covers both.

**Test.** `TestKnownBugCorruptionPassesIfTheTaskStopsBeforeItsChecksum`.
