# N181: a subshell's redirection changed its parent

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** `( ... ) >out$((i++))` incremented `i`, and `( ... ) < <(...)` changed `$!`. In plain bash neither does.

**Cause.** The checks moved the redirections to a group around the subshell, so the parent expanded them. N111 was the same fault for greps.

**Fix.** Such a subshell keeps its redirections and gets a run marker, which now also keeps `$?`. Cost: two more processes for it.

**Test.** `TestRedirectionOfASubshellLeavesTheShellUnchanged`.
