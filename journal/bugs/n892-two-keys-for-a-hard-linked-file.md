# N892: two keys overwrote one hard-linked file

**Found by** a model tester of the fixes for [N771](n771-sync-deleted-without-proof.md).

**Symptom.** With the link `latest -> v2` and a `cp -al` snapshot, `sync` exited with 0 and left the bytes of `latest/a` in `v2/a`.

**Cause.** A kept file with several names was not claimed, since its other names may belong to other keys.

**Fix.** Such a file is claimed by its parent directory's ID and its name. Where names ignore case, two spellings of a hard-linked file's name still count as two.

**Cost.** One `stat` for each file.

**Test.** `TestSyncDeletesOnlyWhatTheSourceLacks`.
