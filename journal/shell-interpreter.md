# Commands and scripts without bash

## Problem

The first interpreter knew lists, `if`, `for` and `$(...)`. A function, `while read`, `[[`, `<(...)`, a temporary file, an upper-case variable or a script sent the
task to bash, and with it every stage to a new process. Such a task cost as much as under xargs, and ten to thirty times as much as an interpreted one.

## Options

| Option | |
| --- | --- |
| A persistent bash that forks | Measured earlier at a quarter less: its forks and the programs' `execve` remain |
| Hand bash's `execve` calls to persistent processes, by seccomp notification or stand-in programs | Bash and its forks, about half of the cost, remain (reasoned) |
| `mvdan.cc/sh/interp` | Reports its own errors and approximates bash silently, so nothing says when to run bash instead |
| **A larger subset in our interpreter** | Refuses whatever it does not reproduce exactly |

Stages with shell code run one after another, and pass their output in memory, under the rule of `runner-filters.md`. A process substitution runs before its program, which gets
the pipe as descriptor 63 as in bash. The direct execution of one pipeline now uses the same expansion, so its own word compiler is gone.

The runner opens an interpreted command's files itself. It can open `/proc/1/mem`, and a task cannot, so it follows no symbolic link and stays below the task's four directories.

## What it gains

`BenchmarkTasks/*/cgroups`, one core; wall µs a task, one run each. "After" includes the filters.

| Command | xargs | Before | After |
| --- | --- | --- | --- |
| A function, called in a loop and in `$(...)` | 13,083 | 12,231 | 303 |
| `zcat \| head -40 \| while read ...` with `[[` | 7,676 | 6,008 | 229 |
| `paste <(...) <(...)` | 9,478 | 8,385 | 365 |
| A temporary file, read twice | 7,604 | 7,227 | 859 |
| `bash count.sh`, with `set -euo pipefail`, basename and awk | 11,031 | 7,275 | 706 |
| `zcat \| sed -n 2~4p \| tr -cd GC \| wc -c` | 9,283 | 7,967 | 347 |

A command that still needs bash costs what it does under xargs: the checks of its stages add 0.1 to 0.7 ms to 1 to 4 ms of plain bash (`BenchmarkJudging`).

## Checking it

A grammar generates commands at the edge of the subset. Each runs as a command and as a script, interpreted and in bash, and stdout, stderr and success must agree. Of 2,400
commands, 3,268 runs were interpreted with no difference, after one fix that concerned a filter: `wc -c` of coreutils 9.1 does not advance a file's offset, so in `wc -c; head -1` the
second program still reads the input. The real `wc -c` and `tail` now run where a later reader could tell, and the filters' test compares offsets too.

## A second check

A model that had written none of this compared it with bash 5.2 by other means. The grammar above produces only what its author thought of, so this one mutated about 100 lines of
shell token by token, and ran bash on each variant that the interpreter accepted. A second generator ran pipelines of filters, files and substitutions in a sandbox, on CRLF, NUL, bytes above 127,
unterminated lines, and damaged and concatenated gzip. About 90 directed cases covered limits, permissions and the environment.

| Found | Cause | Now |
| --- | --- | --- |
| `[[ a && b && c \|\| d ]]` was false if `a` was | The parser nests to the right, and the check for mixed operators saw only the operands that were evaluated | The whole chain is checked first |
| `f() { ...; } && g` defined a function that also ran `g`, in the rewritten script too | The parser takes the whole list for the body | Braces are inserted around the definition |
| `$(echo "$a"#b` and a newline lost the rest of the line; on one line it was a syntax error | Within a substitution or an array, the parser starts a comment there | The `#` is masked |
| `cat <<<${s:n++:1}` changed `n` | Bash expands a program's redirections after its fork, and the check looked only for `((` | Any assignment in a redirection is refused |
| `MemoryLimitExceeded` at 16 and 64 MiB for commands that pass in bash | The runner's heap counts as the task's memory, and a buffer counted as work only once it was released | Buffers count as they grow, the bound follows the limit, and an OOM kill leads to a run in bash |
| An argument or variable over 128 KiB passed | A filter needs no `execve` | Refused |
| Some syntax errors passed, such as a newline before `==` in `[[ ]]` | The parser accepts more than bash | Refused |

The first four gave a wrong output with success. Three of them are the parser's and not the interpreter's, so a new version of the parser needs this comparison again.
Afterwards 32,621 accepted variants had no difference except 12 that bash rejects as syntax errors. The filters had none in 5,116 runs, before or after. On a local cluster, four jobs over 1,500 small inputs with odd keys
matched plain bash in each output and stderr, among them one with endless loops, endless recursion and a growing variable, and one during a node's kill.

These differences remained until `k15-shortcuts-differ-from-bash.md`:

- `{ echo a; sleep 1; echo b; echo c >file; } | head -1` runs to its end, where in bash SIGPIPE almost always ends it. That is a race in bash too, and refusing unread data would send every `while ... done | head` to bash.
- `SHLVL` is one higher in the only command of `bash -c`, which bash executes without a fork.
- A here-document within `$(...)` ends in bash at a line that only starts with its delimiter and has a `)`. Bash warns of that.
- The runner's buffers stay in a task's memory, so a task within a few MiB of its limit may fail with a small input and not with a large one.
