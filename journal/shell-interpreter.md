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
