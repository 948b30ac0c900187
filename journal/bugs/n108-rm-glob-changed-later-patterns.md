# N108: `rm --glob` deleted a key that no pattern named

**Found by** a model reviewer of the command line, from a tester's lead.

**Symptom.** `rm --glob 'run[1]/*' 'run[1]/*.tmp'` also deleted `run1/a.tmp`. Overlapping patterns exited with 1.

**Cause.** Each pattern was resolved after the earlier ones had deleted. Once the directory `run[1]/` was empty, its brackets became a class.

**Fix.** All patterns are resolved, and checked for a match, before the first deletion. That costs one more listing up to each pattern's first match.

**Test.** `TestRemoveResolvesEveryGlobBeforeItDeletes`.
