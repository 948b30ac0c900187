# Arithmetic errors

## The problem

After an error such as `45.7` or `08`, bash lets `((...))`, a loop's header, `[[ ]]` and `let` return 1, which is also the answer no. `[[ ! 45.7 -lt 30 ]]` even returns 0.
So `[[ $depth -ge 30 ]] && echo PASS` omitted a sample, and succeeded ([N802, N803](bugs/n802-arithmetic-errors-passed.md)).

## Options

| Option | Result |
| --- | --- |
| Wrap each expression in `$((...))`, whose error is fatal (version 4) | It must be left out where the command may handle the error, which was guessed from the whole text. With a substitution it needs `$[...]`, which fails on a lone bracket |
| Keep both forms, and let `${ARRAY[_mb_off]-...}` choose at run time | Built, and it passed the tests of both bugs. But bash abandons only the current trap, `eval` or subshell. In `f() { ((n > 30)) && echo PASS; echo done; }; trap f EXIT` the task succeeded without `done`, as it did in version 4 (N941). Extending that to `[[ ]]` would have spread a wrong answer |
| Append `+0`, so that an empty expression is valid in parentheses | Not built: it makes `-` and `5 >` valid too |
| **Count the evaluations that have started and not ended** | Chosen. The error stays what it is in bash, so the output is always bash's, and an ordinary check follows |

An expression `X` becomes `_mb_errors++,_mb_value=(X),_mb_errors--,_mb_value`. An empty `X` is 0 in bash and an error in parentheses. So a word without literal text, such as `$depth`,
is first stored in an element of `_mb_text`, whose value bash evaluates as a whole. `let` becomes a function, which appends an argument that only a complete evaluation reaches.

Bash's message for an error now shows the inserted text around the expression. `let` with unquoted parentheses, or behind `command`, cannot be renamed, and is no predicate any more.

## What went wrong

- `${!#}` is not the last argument in POSIX mode. The generated commands found it.
- An empty expansion in a loop's header crashes bash 5.2.15 itself, so it needs no care.
