# N183: the checks ran the ERR trap

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** `! grep -q X f` ran the trap if nothing matched. Under `set -E`, so did `grep "$X" f | wc -l`, which then counted the trap's output.

**Cause.** Bash runs no ERR trap for a negated, piped or background program, but did for the check that returns its status.

**Fix.** With such a trap, the check is the left side of an `&&`. Doing that for functions and subshells too was tried and dropped: bash then also ignores `set -e` and the trap inside them. Those remain as [N186](n186-traps-see-the-checks.md).
Under `set -E`, a redirected grep gets a run marker, since the trap also ran inside the function that called it. Cost: two more processes for that call.

**Test.** `TestChecksRunNoErrorTrap`, which also covers `$_` after `wait` in a command with `kill`.
