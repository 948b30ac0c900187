# N185: `set -k` broke the checks

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** After `set -k`, `$?` was 2 after each check, and the task succeeded with other output than in bash.

**Cause.** The option turns the assignments of each `local` in the checks into that builtin's environment.

**Fix.** A command that sets it is refused at submission. A script may still use it. Cost: that refusal.

**Test.** `TestKeywordOptionIsRefused`.
