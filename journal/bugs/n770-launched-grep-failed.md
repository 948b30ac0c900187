# N770: a grep without a match failed behind a launcher

**Found by** a model that compared researchers' commands with plain bash.

**Symptom.** `timeout 20 grep x` failed its task without a match.

**Cause.** Behind a launcher a grep was only a predicate, so that `timeout ... || echo late` could test status 124.

**Fix.** It is a grep, also in a plain pipeline, and a program only for a status above 2. `taskset` and `ionice` keep the old rule, because their own errors have status 1.

**Cost.** `timeout 20 grep x missing || true` now fails for status 2, as it does without the launcher.

**Tests.** `TestLaunchedGrepPassesWithoutAMatch`, `TestLaunchedGrepPassesInAPlainPipeline`.
