# N186: debugging traps and variables see the checks (open)

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** The output differs from plain bash's if it includes one of these:

- an ERR trap, which runs once more for a failing function, group or subshell that is negated, or under `set -E` piped or in the background. A program counts too if it could be a function (its name is in a variable, or the command uses `source` or `eval`), or under `set -E` has a substitution;
- the status of a negated alias of several commands;
- a DEBUG trap, a RETURN trap under `set -T`, or the echo of `set -v`;
- `$BASH_SUBSHELL` in a background job, or the number that `{fd}<f` takes in a piped compound command;
- an EXIT trap that a piped `while` loop sets, which bash 5.2 omits;
- a lone `<FILE` on the last of several lines of a substitution, which bash 5.2 prints.

**Cause.** The checks are shell functions and groups, and bash treats them as the command's own.

**Not fixed.** The only syntax that hides a status from the ERR trap also disables that trap and `set -e` inside the stage; see [N183](n183-checks-ran-the-err-trap.md).
Rewriting the action of each trap to skip the checks was not built. Refusing these traps would stop the many commands whose trap only prints a message or exits.

**Test.** `TestDebuggingTrapsSeeTheInsertedChecks`.
