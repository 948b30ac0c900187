# N890: sync deleted excluded files behind a link, and the link

**Found by** a model tester of the fixes for [N771](n771-sync-deleted-without-proof.md).

**Symptom.** With the local link `current -> 2027`, `sync --delete --exclude current/` deleted `2027/a.bam`, also in version 4. A link behind which the source had only excluded keys was deleted, which version 4 had kept.

**Cause.** The walk learned a directory's other paths only from keys that were not excluded.

**Fix.** The listing has the directories of excluded keys too. If the destination has links to directories and there are exclusions, a second walk tests each file under its paths through those links, and keeps a link through which a file is excluded.
A path through two links counts only if a key has it.

**Cost.** That second walk. An excluded link protects its whole target, so extra files there stay.

**Test.** `checkLinkedSyncAgainstModel` in `TestSyncMoveAndRemoveFollowTheirModel`, and `TestSyncDeletesOnlyWhatTheSourceLacks`.
