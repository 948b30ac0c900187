# N1052: a kill in a subshell misses a new job

**Found by** a model developer, when `TestPassingCommandsBehaveAsInBash` hung on a loaded machine: its `sleep 1000` had survived `(sleep 1000 >/dev/null 2>&1 & kill $!)`.

| 32 runs at a time: jobs that survived | Plain bash | With the checks |
| --- | --- | --- |
| In a subshell | 0 of 4,637 | 58 of 807 |
| After a random short loop | 0 of 4,453 | 10 of 1,844 |
| With `kill -9` | 0 of 4,670 | 0 of 1,823 |
| Outside a subshell | 0 of 6,697 | 0 of 3,416 |

**Cause.** `_mb_enter` gives each subshell an EXIT trap, so bash catches SIGTERM there. A forked job inherits that handler, which only sets a flag.
Signals injected at each system call of the job, with bash 5.2, showed two faults:

- From its last test of the flag until it has reset the handler, about a dozen calls, the signal is lost at `execve`. Plain bash with an EXIT trap lost 8 of 2,000 there.
- Before that, the job runs its parent's EXIT trap. With a non-zero `$?`, as after a grep without a match, `_mb_abort` then failed the task.

**Fix.** A killable job's first redirection is `2>&2$()`. Bash expands it after the reset, and tests the flag there, without a fork. That also covers the command's own EXIT trap. `_mb_abort` acts only in the process that set it.

| Option | Why not |
| --- | --- |
| No trap: the tracer judges a subshell's status (not built) | It would need new records for `set +e`, `local -` and a final SIGPIPE, and a user's trap that ends in `exit 0` would hide a failure. Each gap is a wrong answer |
| `trap - EXIT` around the fork (not built) | Bash keeps the handlers. `trap : TERM; trap - TERM` removes them, but for good, so a later EXIT trap would not run at a signal |
| The tracer sends the signal again (not built) | It cannot tell a lost signal from one that an imported function has handled |
| `2>&2`, `2>&$((2))`, `9</dev/null`, `9<<<a` | Bash does not test the flag in these |
| `2>&{2..2}`, a glob, `$(:)` | They work, but not under `set +B` or `set -f`, or cost a fork |

**Cost.** `jobs` in a subshell or function shows the redirection. In a main shell that calls `jobs` it is left out, so a trap there has plain bash's race. Bash 5.0 and 5.1 were not tried.

**Test.** `TestSignalEndsANewJobAtEachSystemCall` sends the signal at each stop of the job in turn. The tests' fixture now kills the whole process group at its timeout, so no surviving job can hang a run.
