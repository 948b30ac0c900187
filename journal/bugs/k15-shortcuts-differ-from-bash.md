# K15: the interpreter differed from bash

**Found by** a model that compared the interpreter with bash; see `shell-interpreter.md`.

**Symptom.** Five differences were known and had been accepted.

**Cause.** The interpreter ran what it could not reproduce.

**Fix.** Each is now left to bash or removed.

| Difference | Now | Cost |
| --- | --- | --- |
| A group before `\| head` ran to its end | Shell code is interpreted only before programs that read all their input | `while ... done \| head` and `f \| awk` run in bash, at about 7 ms for 0.3 |
| `SHLVL` of a program that bash executes without a fork | Where bash may do that, only programs that are known to ignore it are interpreted | `x=$(sed ...)`, `x=$(./tool)` and `bash -c 'perl ...'` run in bash |
| A here-document in `$(...)` | Left to bash | As above |
| Scripts that bash rejects | `bash -n` checks each once in a sandbox. Its status was not enough: it exits 0 after an error in `[[ ]]` | One start of bash |
| The interpreter's garbage counted as a later task's memory | It is released before a task that is not interpreted: 1.8 MB remained for 6.7 | A collection, if the heap exceeds 5 MiB |

The first fix of `SHLVL` refused only `env`, `printenv` and calls that name it, and missed a program's own code. Bash 5.2 skips the fork only for a program outside a pipeline in `bash -c`, a subshell
or a substitution (17 forms compared), so the refusal now covers these and the scripts that they start. Computing the exact value was rejected: which forks bash skips depends on its version.

**Test.** `TestInterpreterRefusesWhatItCannotReproduce`, `TestInterpreterLeavesNoMemoryToTheNextTask`, `TestInterpreterKeepsTheShellLevel`.
