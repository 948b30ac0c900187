# Judging pipeline stages in real bash

A job must not succeed on half a file, and must print what the same command prints in the user's terminal. Bash offers neither
together: `pipefail` fails `zcat | head` and a grep without a match, and without it a truncated file piped into `wc` goes unnoticed.

## The first rule, and why it was wrong

Version 1 ran `bash -e -o pipefail` and tolerated SIGPIPE and grep's 1 in top-level pipelines only. That gave wrong answers with success:

| Command | What happened |
| --- | --- |
| `if zcat \| grep -q X` on a large file | `pipefail` turned zcat's SIGPIPE into "absent". Small test files fit in the pipe and hid it. |
| `zcat \| head > f && wc -l f` | The second half was skipped. |
| `echo $(zcat \| wc -l)` on a truncated file | Bash ignores that status, so half was counted. |
| `n=$(grep -c X)` | Failed on a good file. |

The cause is that shell options tie the verdict to the control flow. The present rule separates them: the shell is plain, and the verdict
travels on the side, as records in a file that the runner reads.

## Getting each stage's status

| Option | Objection |
| --- | --- |
| Interpret commands with mvdan.cc/sh | It is not bash, and differences would be silent. |
| Reprint the syntax tree with checks added | Bash would run our rendering of the user's quoting and here-documents. |
| `ERR` or `DEBUG` traps | They replace the user's own. `ERR` fires neither in conditions nor for an early stage, and `DEBUG` not at a subshell's end. |
| `{ STAGE \|\| report; }` for each stage | One more fork for each stage. |
| `ptrace` or process accounting in the runner | It sees statuses, but not whether the command tests them, and it sees scripts' children too. |

Chosen: insert text at the parser's offsets, and read `PIPESTATUS` after the pipeline. A `case` command is the one construct that changes neither `$?`
before its body, nor `PIPESTATUS`, nor `$_`, so it makes the test for "all zero", and only otherwise a function runs. `NAME=$(PROGRAM)` is judged
by the assignment's status, which keeps bash's `exec` of a lone program. Other substitutions, and background jobs, cost one more fork each.

## Cost

`go test -run '^$' -bench Judging ./internal/job/shell` alternates plain and judged bash. CPU time in ms, 300 runs each, on four cores of a busy machine; compare within a cell.

| Command | Whole prelude: plain, judged | Only the functions that the command needs |
| --- | --- | --- |
| `true` | 1.6, 2.3 | 1.3, 1.6 |
| `cat \| wc -l; :` | 5.4, 6.1 | 6.4, 6.9 |
| `cat \| grep -c X; :` without a match | 5.7, 6.7 | 7.1, 7.9 |
| `echo $(cat \| wc -l)` | 5.8, 7.1 | 7.1, 8.4 |
| 2,000 builtins in a loop | 4.9, 5.9 | 7.1, 7.5 |

I had guessed 50 µs for parsing the prelude. It was 700, and the checks themselves cost almost nothing, so each script now gets only the functions that it calls.

## What "judged by its contents" hides

My first design let any status of a compound command pass. But contents can end without reaching a check: `while read ...; done <missing`,
`$((1/0))`, `set -u`, `exit`. In `echo $(...)` and `<(...)` the parent never even sees the status. And `grep X <missing` has status 1, like no match.

- Each subshell sets an `EXIT` trap and disarms it at its regular end. Counting begin and end records in the runner would cost two writes for each.
  Bash also runs that trap when a builtin gets SIGPIPE, with the previous command's `$?`; a pipe without a reader polls as readable, which tells the two apart.
- After an expansion error bash continues with the next line. The command runs as one group, so it skips the record of its regular end.
- A compound command marks that it was entered. For a grep or a function, the redirections' files are tested after a non-zero status.

Whether a function's last statement is tested depends on the call, so the call site stores that by call depth. Exempting a tested function's whole body, as `-e` does,
would let `f() { zcat >x; wc -l x; }; f || true` count half a file.

A background program in a subshell breaks `kill $!`: the subshell dies, the program lives, and the task hangs. Bash defers a forwarding trap, and none can forward SIGKILL.
So a command that uses `kill` keeps its jobs' last stages as direct children, and judges them at `wait`.

## The parser is stricter than bash

Bash parses subscripts and arithmetic only when it evaluates them, so `${sizes[s1.bam]}` is valid, and `$((a; b) | c)` falls back to a substitution. Running
such commands unjudged would be a silent hole, and a parser of our own a second bash. On an error, the nearest such construct is overwritten with filler of the same
length, except for the substitutions in it, and the text is parsed again. Bash still gets the original.

## What the differential test found

Generated commands nest 17 constructs three deep. Plain bash is the oracle for output and status, and also for the verdict: there, each untested `zcat` leaves a trace when it fails.
`go test ./internal/job/shell -run Generated -shell.commands 1500 -shell.seed N` runs more. It and the tables found:

- Bash 5.2 reprints each `$(...)` from its syntax tree, and loses the semicolon after a here-document, also in a user's own command. A dummy redirection resets that state.
- Inside `$((...))` the reprinted `case` pattern has an unbalanced parenthesis, and bash then runs the arithmetic as a command. There the checks use no `case` patterns.
- Between nested backquotes, the parser's offsets lie between a backslash and its character.
- A review found what the generator had missed, because its programs named their input: `cat | wc -l & wait` printed 0. Bash gives a background group `/dev/null` as stdin,
  but not a background pipeline. A table of 15 jobs in 23 contexts then showed 130 differences of that kind, all through the inserted groups; those now carry `<&0`.
- A function in a pipeline lost `PIPESTATUS` to the subshell's entry.

A backslash that ends the command is literal, but would quote the inserted text, so it is doubled first. A second test runs 300 seeded commands directly and in bash,
and compares stdout, stderr and the error.
