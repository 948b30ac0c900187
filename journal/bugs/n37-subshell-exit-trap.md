# N37: a subshell's EXIT trap hid an expansion error

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `( trap "rm -f x" EXIT; echo $((100 / n)) )` succeeded with no output.

**Cause.** The user's trap replaced the one that reports a subshell's early end.

**Fix.** After each `trap` command in a subshell, the check is put in front of the action for EXIT again. Cost: one fork for such a command, and `trap -p` shows
the check there.

**Test.** `TestTrapsKeepStatusesAndChecks`.
