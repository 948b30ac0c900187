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
`x=$(for ((n="$(echo 0)"; n<1; n++)); do :; done)` has it without any inserted text. `$[...]` is clean there.

My first fix used it only within substitutions, since bash counts its brackets and so fails `$(echo ])`. A comparison of 960 commands with plain bash then showed a wrong answer: with a `case` in the substitution,
bash takes `$((...))` for a command substitution, and the value is 0. Now every expression with a substitution gets `$[...]`, whose one defect is an explicit failure.
A flag that is tested after the loop would have to restore `$?` and `PIPESTATUS`.

The command `((sum += 08))` had the same fault, and left a wrong sum. It is wrapped in the same way, unless it is tested.
