# N948: conda's activation read markers in place of the base's variables

**Found by** a model tester of the fix that keeps a base's `BASH_ENV` from running on the client, which caused it.

**Symptom.** `DICT=${REFERENCE%.fa}.dict` in an activation script stored `/ref/hg38.fa.dict`, without a message.

**Cause.** The scripts saw a marker for each variable of the base, which was replaced afterwards. That is right only for concatenation.

**Fix, in part.** A plain value is a shell variable that is exported only after the scripts, so no program sees it. Other values, and variables that select code, remain markers.
The complete fix is to run the activation in a task's sandbox on the base.

**Test.** `TestActivationSeesPlainValuesOfTheBase`, and `TestKnownBugActivationEditsAMarker` for the rest.
