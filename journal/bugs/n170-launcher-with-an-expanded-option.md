# N170: `env A=$x grep -q ... &&` failed without a match

**Found by** a model tester of fixes, who compared jobs with version 2.

**Symptom.** The task failed with status 1, also for `nice -n$n grep`.

**Cause.** Since N143, the first word with an expansion counted as the launched program.

**Fix.** A word that starts as an assignment or an option is skipped, whatever follows. No cost.

**Test.** `TestLauncherKeepsAPredicate`.
