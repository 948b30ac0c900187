# N36: with `kill`, a failed background program passed

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** After `wait -n`, before `exit` or in a subshell, a background `zcat` that had failed was not judged.

**Cause.** So that `$!` names the program, its parent judges it. `wait -n` forgot all jobs, and only the end of the main shell's text looked at them.

**Fix.** A job is forgotten only when a tested `wait` names it. Every end of a shell judges its jobs, and records those that still run; the runner reaps these
and adds their status to the report.

Still open: bash reaps a job that ends between that record and the shell's own exit, and discards its status. `kill -0 $$; sh -c "exit 3" &` succeeded in 215 of 4,000
tasks on a busy cluster. The main shell now first waits up to 100 ms for its jobs, which left 0 of 4,000. Cost: a job that waits for that shell's end is delayed as long.
This only moves the interval, and the same job in `( ... )` still passed 211 times. A subshell cannot wait, since the command would then run in another order.
Bash cannot block SIGCHLD, so no check inside it is the last. Failing on a lost status was rejected (reasoned): it would also hit jobs that succeeded, or that the command killed.

**Test.** `TestJobsOfACommandWithKillAreJudged`, `TestMainShellWaitsForAJobThatFailsAtOnce`, the orphan in `TestStagesAreEvaluatedSeparately`, and
`TestKnownBugJobThatEndsWithItsShellIsNotJudged`.
