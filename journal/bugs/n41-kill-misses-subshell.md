# N41: `kill $!` missed a background subshell

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `( ... ) & kill $!` printed an extra line, or ran until the timeout.

**Cause.** The inserted group around the subshell forked a second time, and `xargs kill"` did not match the pattern for `kill`.

**Fix.** The checks go inside the subshell, and `kill` counts in any word of the syntax tree. No cost.

**Test.** `TestKillEndsABackgroundSubshell`.
