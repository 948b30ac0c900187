# N112: a predicate behind `timeout` or `env` was misjudged

**Found by** a model that compared jobs with plain bash and version 2.

**Symptom.** `timeout 5 cmp -s a b && ...` failed the task if the files differed, and `timeout 5 cat grep && ...` passed although `cat` failed.

**Cause.** A launcher counted as a predicate if any of its arguments was a grep's name, and for no other.

**Fix.** The launched program is found and classified as if it stood alone. No cost.

**Test.** `TestLauncherKeepsAPredicate`.
