# N36: with `kill`, a failed background program passed

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** After `wait -n`, before `exit` or in a subshell, a background `zcat` that had failed was not judged.

**Cause.** So that `$!` names the program, its parent judges it. `wait -n` forgot all jobs, and only the end of the main shell's text looked at them.

**Fix.** A job is forgotten only when a tested `wait` names it. Every end of a shell judges its jobs, and records those that still run; the runner reaps these
and adds their status to the report. A job that ends between that record and the shell's own exit can still be missed, unless it is a decompressor with a
damaged input.

**Test.** `TestJobsOfACommandWithKillAreJudged`, and the orphan in `TestStagesAreEvaluatedSeparately`.
