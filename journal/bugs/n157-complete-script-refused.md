# N157: a complete script failed for `REF_PATH=` or an echoed name

**Found by** a model tester of the fix of N133.

**Symptom.** A script that ended in `zcat | head` failed with status 141 if it set `REF_PATH`, or printed a name that ends in `.sh`.

**Cause.** Both were taken for signs that it calls another script.

**Fix.** Only `PATH` itself counts, and no argument of `echo` or `printf`. No cost.

**Test.** `TestScriptThatEndsInHeadPasses`.
