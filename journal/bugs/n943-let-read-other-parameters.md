# N943: `let` in a function read other positional parameters

**Found by** a model tester of the fix of N803, which caused it.

**Symptom.** `add() { let 'total[$1] += n'; }` added to the wrong element, and the task succeeded.

**Cause.** The check of `let` is a function, so a quoted subscript was expanded with that function's arguments.

**Fix.** The call passes the caller's parameters, and the function restores them first. Doing so for every `let` made a loop over 20,000 parameters quadratic, as the next model tester found.
So it happens only if a quoted `$1` or a whole argument from a variable may need them. A quoted `$?` or `$FUNCNAME` remains part of N186.

**Test.** `TestLetSeesTheParametersOfItsCaller`.
