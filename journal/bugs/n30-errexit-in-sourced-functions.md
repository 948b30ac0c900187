# N30: `set -e` was off in sourced functions

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `set -e; source ./library.sh; count_lines` went on after a failed `zcat`.

**Cause.** A name that the command did not define was taken for a program, and ran as `NAME || check`. Bash ignores `set -e` in the whole left side of `||`,
substitutions included.

**Fix.** With `source`, `.`, `eval`, `BASH_ENV` or an exported function, any name may be a function, and its check follows it as a separate statement. So does
the check of a stage in whose substitutions `set -e` or an ERR trap could act. In a shell's last pipeline, `set -e` is suspended if no name is a function, so
that a final grep without a match still passes. Cost: if `set -e` stops such a command, the error names the command and not the stage.

**Test.** `TestErrexitHoldsInImportedFunctionsAndSubstitutions`, and the new oracle of `TestGeneratedCommandsFailWhereBashStops`.
