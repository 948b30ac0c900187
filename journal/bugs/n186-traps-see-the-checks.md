# N186: debugging traps and variables see the checks (partly open)

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** The output differs from plain bash's if it includes one of these:

- an ERR trap, which runs once more for a failing function, group or subshell that is negated, or under `set -E` piped or in the background. A program counts too if it could be a function (its name is in a variable, or the command uses `source` or `eval`), or under `set -E` has a substitution;
- the status of a negated alias of several commands;
- a DEBUG trap, a RETURN trap under `set -T`, or the echo of `set -v`;
- `$BASH_SUBSHELL` in a background job, or the number that `{fd}<f` takes in a piped compound command;
- an EXIT trap that a piped `while` loop sets, which bash 5.2 omits;
- a lone `<FILE` on the last of several lines of a substitution, which bash 5.2 prints.

**Cause.** The checks are shell functions and groups, and bash treats them as the command's own.

**Fix.** The submission is refused if such a trap has an action that does more than print to stderr, or if `$BASH_SUBSHELL` stands beside a background subshell or pipeline.
Refusing every ERR trap would stop the many commands whose trap only cleans up under `set -e`. Hiding the checks from it is not possible: the only syntax for that also disables
the trap and `set -e` inside the stage; see [N183](n183-checks-ran-the-err-trap.md).

Accepting actions that exit, and following functions, gave wrong answers ([N1162](n1162-exiting-trap-runs-for-a-check.md)).

**Still open.** `declare -f` prints the checks, and must stay allowed for `bash -c "$(declare -f f); f"`. `$LINENO` in a substitution mostly goes into a message. `jobs` prints the redirection of [N1052](n1052-kill-misses-a-new-job.md), without which a `kill` can miss its job. The last two forms above are as they were.

**Tests.** `TestCommandThatTheChecksWouldChangeIsRefused`, `TestKnownBugIntrospectionSeesTheChecks`.
