# N31: a grep or function that never ran passed

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `zcat | grep X > "absent/$(basename ...)"` and `set -u; zcat | grep "$UNSET"` succeeded with no output.

**Cause.** Bash gives such a stage status 1, which is also "no match". The check tested the redirection's file afterwards, and only if its word could be
expanded twice.

**Fix.** Status 1 passes only with evidence that the stage ran. A function sets a bit on entry, and a grep with a redirection runs through a function that does.
In a pipeline, such a grep is a subshell that judges itself. The generated commands then found the same fault in background jobs of a command with `kill`, where
a subshell would change `$!`; there the grep writes a record and is executed in place. Cost: one more fork for a piped grep with a variable or a redirection, in
bash only.

**Test.** `TestStageThatNeverRanFails`, `TestGeneratedCommandsFailWhereBashStops`.
