# N111: a grep's redirection changed the shell

**Found by** a model tester of the fix of N31, as a lead.

**Symptom.** `grep X f > out$((i++))` incremented `i`, which plain bash does not. `grep X < <(...)` changed `$!`, and `${v:=a}` and `{fd}>f` set their variables.

**Cause.** To see that a grep has run, the checks call it through a function. Bash expands a function's redirections in the shell, and a program's in its child.

**Fix.** With such a redirection the grep is called directly, and a last redirection writes to a marker file. A subshell was rejected: it would lose the side
effects of the arguments. Cost: one more fork for these calls.

**Test.** `TestRedirectionOfAProgramLeavesTheShellUnchanged`.
