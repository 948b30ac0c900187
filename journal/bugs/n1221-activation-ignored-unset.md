# N1221: conda's activation ignored `unset`, and an edit of special characters

**Found by** a model tester of [N948](n948-activation-read-markers.md)'s fix, as a lead. A model developer reproduced it.

**Symptom.** After `unset PYTHONPATH` in an activation script, the image kept the base's value. `A=${GENOME// /}` stored the value with its spaces.

**Cause.** Only the variables that remained after the scripts were read. Neither form of marker had a special character, so the edit changed nothing, and the marker was replaced by the whole value.

**Fix.** A variable of the base or of conda that is gone afterwards is removed, except `PATH` and bash's own. The scripts run once more with a marker that has each special ASCII character of the value, and a result that depends on it is refused.

**Rejected.** Keeping those characters in the marker with the value's plain text: a script's `eval` could then run the base's text on the client. Appending them to it would hide an edit of the suffix.

**Cost.** A fourth run of the scripts on a base with such a variable.

**Tests.** `TestActivationUnsetsVariables`, `TestActivationThatEditsAMarkerIsRefused`.
