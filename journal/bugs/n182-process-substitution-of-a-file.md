# N182: `<(<FILE)` was empty

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** `cat <(<f)` succeeded with no output.

**Cause.** Bash copies the file only if the substitution holds nothing else, and it held the checks.

**Fix.** It is rewritten as `$(<FILE)` already was. No cost.

**Test.** `TestProcessSubstitutionReadsAFile`.
