# N2: globs selected keys that bash would not

**Found by** a model tester of jobs.

**Symptom.** `run*/**` selected `run1.bam`, and `[!0]` matched a slash. Jobs read those keys, and `rm --glob` deleted them.

**Cause.** Patterns went to the `doublestar` library unchanged. There a trailing `/**` also matches the name before it, a class can match `/`,
and `[[:digit:]]` is an ordinary class followed by `]`.

**Fix.** `translatePattern` rewrites a pattern into one that means the same in `doublestar` as the original does in bash. Classes that it cannot
translate are rejected. Jobs that were submitted earlier keep their stored pattern. `*` still matches a leading dot, because omitting such inputs
silently would be worse. No cost.

**Test.** `TestGlobsSelectWhatBashSelects` compares 5,000 seeded patterns with bash. `FuzzResolve` covers the parser.
