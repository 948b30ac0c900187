# N332: the search for mangled integers slowed other outputs

**Found by** a model tester of the fix of N311, which doubled this cost.

**Symptom.** Without gawk, 41 MB of output with `1.234e+00` on each line took 7.5 s, against 1.3 s with `e-01`.

**Cause.** Any `e+` made the node apply both regular expressions.

**Fix.** Only `e+09` and `e+1` do, one of which every such match has.

**Test.** `TestMangledIntegerFinderIgnoresWriteBoundaries` shows that the matches are unchanged. No test measures the rate.
