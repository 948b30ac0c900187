# N150: `PIPESTATUS` was wrong in a subshell after `!`

**Found by** a model tester of the shell's fixes, as a lead.

**Symptom.** `! grep -q X; (echo ${PIPESTATUS[@]})` printed 0, and plain bash 1.

**Cause.** A subshell restored it only if the command had a pipeline of several stages.

**Fix.** It does in any command that reads it. No cost.

**Test.** `TestInsertedTextIsValidInEveryContext`.
