# N29: `pipefail` and `zgrep` let a truncated input pass

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `set -euo pipefail; zcat | grep -c X || true` and `zgrep -c X || true` succeeded with a short count.

**Cause.** Under `pipefail` a tested pipeline excused all its stages, and a tested grep was excused with any status.

**Fix.** Only the last stage is ever tested, and a grep's status above 1 only after `set +e`. Cost: a command that tolerates an earlier stage must say `{ A ||
true; } | B`, and `grep -s X absent || true` fails.

**Test.** `TestPipefailAndTestsExcuseNoReadError`.
