# N89: `$MOBULA_INPUT` was unset in a reduce

**Found by** a model tester of jobs, as a lead.

**Symptom.** The docs call it empty, but `set -u` failed on it.

**Cause.** Empty variables were left out of the environment.

**Fix.** This one is always set. No cost.

**Test.** `TestInputVariableIsEmptyWithoutAnInput`.
