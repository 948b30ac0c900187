# N166: a builtin with a redirection had no effect

**Found by** a model tester of the fix of N158.

**Symptom.** `shift 2>>log && ...` kept `$1`, and `getopts` saw no options. With a redirection, any builtin whose name is in a variable had no effect either: `c=exec; $c >f`, `declare`, `set`, `break` or `return`. The task succeeded with a wrong output.

**Cause.** To see that its redirections had succeeded, the checks called the stage through a function, on whose arguments, variables and descriptors it then acted. That dates from the fix of N31; N158 extended it to redirections with side effects.

**Fix.** Only a program with a literal name goes through that function. Builtins and names in variables get the run marker of N111. Where the shell itself expands the marker, it now sets a variable and does not fork, so N158 stays fixed.
Cost: two more processes for a program whose name is in a variable and that has a redirection to a file, in bash only.

**Test.** `TestRedirectedBuiltinRunsInItsOwnShell`, `TestBuiltinNeedsNoRunMarker`.
