# N180: `exec` with an empty expansion ended the command

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** `exec $UNSET; echo a` and `exec "$@" >log; ...` succeeded without running the rest. Plain bash continues.

**Cause.** An `exec` with arguments runs in a subshell, so that it can be judged, and the shell then always ended.

**Fix.** If that `exec` returns, the task fails and says why. Continuing would lose its redirections, which the subshell cannot pass on. Cost: such a command must test for the empty list itself.

**Test.** `TestExecWithoutAProgramFails`.
