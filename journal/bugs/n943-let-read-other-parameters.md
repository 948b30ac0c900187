# N943: `let` in a function read other positional parameters

**Found by** a model tester of the fix of N803, which caused it.

**Symptom.** `add() { let 'total[$1] += n'; }` added to the wrong element, and the task succeeded.

**Cause.** The check of `let` is a function, so a quoted subscript was expanded with that function's arguments.

**Fix.** The call passes the caller's parameters, and the function restores them first.

**Test.** `TestLetSeesTheParametersOfItsCaller`.
