# N980: a title above a column that only a script reads (partly fixed)

**Found by** a model tester of the fix for [N894](n894-title-comment-or-header-ran.md).

**Symptom.** With the lines `Cohort2027`, `gene`, `A` and `--map ./count.sh`, the title became the variable, `gene` ran as a row, and the script counted an empty pattern.

**Cause.** Only the commands were searched for the two names.

**Fix.** If the commands use neither name, the submission reads the pinned assets that they name, and those that these name, and applies the same check to their text. The gateway does so, for every client.

**Cost.** Up to 16 reads of 256 KiB, only for such a sheet.

**Still open** for a program of the image or the host. The sheet has the same form as a right one with the rows `s1` and `s2`, so no rule on its text can tell them apart.
Refusing every header that no command mentions would fail those right jobs. A read of an unset variable is a search in the process's own memory, which the sandbox cannot observe. The gateway has no unpacked image, and no access to a node's files.

**Tests.** `TestTitleIsFoundThroughTheScriptsAmongTheAssets`, and `TestKnownBugTitleAboveAColumnThatOnlyAScriptReads` for the rest.
