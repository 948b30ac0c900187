# N42: the inserted checks changed valid commands

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** A substitution in `for ((...))` or in a substring's offset was a syntax error, a tested assignment with a redirection failed, `jobs | wc -l`
counted inserted lines, and under `set -E` an ERR trap ran less often.

**Cause.** Only `$((...))` got the form of the checks without `case`, whose parenthesis ends an arithmetic expression, and which `jobs` prints on several lines.
The other two were checked as conditions.

**Fix.** All arithmetic contexts, and the background jobs of a command that calls `jobs`, use that form. An assignment with redirections is an assignment. Cost:
in those contexts the check is a function call even after status 0. `jobs` and `declare -f` still show the inserted text.

The new `FuzzParse` found two more: `(a)#comment` and `then(a)` joined an inserted word. A space now separates them.
New seeds of the generator found `case` in a substring's offset, and a lost `PIPESTATUS` after a redirected group or `!`; these are fixed too.

**Test.** `TestInsertedTextIsValidInEveryContext`; the generated commands now have these contexts, traps, `kill` and `source`.

## N600: an error in a loop's header beside a substitution

Each expression of `for ((...))` is wrapped in `$((...))`, which makes its error fatal. Those with a substitution were left out, because a generated command had crashed bash 5.2.
Valgrind shows the cause: an access before the parser's stack of delimiters, only if the loop is itself within a substitution and its header has `$(` inside quotes, `${`, `$(` or `$((`.
`x=$(for ((n="$(echo 0)"; n<1; n++)); do :; done)` has it without any inserted text. So such a loop gets `$[...]`, which is clean, and all others `$((...))`.
`$[...]` everywhere would fail `$(echo ])`, since bash counts its brackets. A flag that is tested after the loop would have to restore `$?` and `PIPESTATUS`.
