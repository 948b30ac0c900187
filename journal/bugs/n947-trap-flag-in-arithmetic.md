# N947: an ERR trap's flag that only arithmetic read took the wrong branch

- **Found by** a model tester of the fixes to the shell.
- **Symptom.** `trap 'failed=1' ERR; ! f; if ((failed))` took the branch that bash does not, and the task succeeded.
- **Cause.** A trap that would also run for the inserted checks is refused if the command reads a variable that it sets. `usesVariable` saw only `$NAME`.
- **Fix.** Any literal word that contains the name counts as a read, which covers arithmetic, `let`, references and `eval`. It refuses a few more commands, such as one that also prints the word.
- **Test.** `TestCommandThatTheChecksWouldChangeIsRefused`.

The next model tester showed it for an exported flag, and for one that a group with `>&2` reads. Both are now refused. A flag that `set -a` or `--env` exports remains part of N186.
