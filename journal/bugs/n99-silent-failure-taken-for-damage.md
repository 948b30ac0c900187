# N99: a silent failure was taken for damage

**Found by** a model tester of the fix of K11.

**Symptom.** In a script, `zgrep X d/*` with a subdirectory, and `pigz -dcq absent.gz`, failed the task.

**Cause.** Every failure without a message counted, since `pigz -q` and `bzip2 -q` report damage so.

**Fix.** It counts only if each input is a pipe, or a file that starts as the program's format does. If only some are, the monitor decompresses those again, so a missing file
hides no damage of another. Only such a failed call pays for that.

**Test.** `TestUnknownMessageIsDamageAndSilenceDependsOnTheInput`, `TestMissingFileExplainsNoDamageOfAnother`.
