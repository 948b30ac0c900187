# N948: conda's activation read markers in place of the base's variables

**Found by** a model tester of the fix that keeps a base's `BASH_ENV` from running on the client, which caused it.

**Symptom.** `DICT=${REFERENCE%.fa}.dict` in an activation script stored `/ref/hg38.fa.dict`, without a message.

**Cause.** The scripts saw a marker for each variable of the base, which was replaced afterwards. That is right only for concatenation.

**Fix, in part.** A plain value is a shell variable that is exported only after the scripts, so no program sees it. Other values, and variables that select code, remain markers.

The scripts then run with two forms of marker, one of which keeps the value's plain text and its colons. If a variable differs between them, and not between two runs with one form, or has a piece of a marker, the import is refused.
That finds edits of a suffix or an element, and tests for a substring. An empty value needs no marker. [N1221](n1221-activation-ignored-unset.md) adds a third form.

That first fix also gave the image the importer's `UID` in place of the base's, because bash ignores an assignment to it. The variables that bash sets itself are now neither passed nor taken.

**Still open.** A test of a value's start or of its file, and a program that reads the base's variables. Real values would let a base run code on the client, as in `$CC --version`. The complete fix is to run the activation in a task's sandbox on the base.

**Test.** `TestActivationSeesPlainValuesOfTheBase`, `TestActivationThatEditsAMarkerIsRefused`, `TestActivationKeepsTheBasesValuesOfBashsOwnVariables`, and `TestKnownBugProgramOfTheActivationLacksTheBasesVariables` for the rest.
