# N344: a link to `gzip-reference` lost its monitor

**Found by** a model tester of the fix of N337, which caused it.

**Symptom.** A script succeeded on a truncated input if `gzip` was a link to a name with a suffix other than a version.

**Cause.** That fix narrowed the monitors to the names that the success checks know.

**Fix.** That part is reverted. Cost: the rest of N337, which is an explicit failure.

**Test.** `TestLinkToADecompressorWithAnySuffixIsMonitored`, `TestInterpreterLeavesAFailedDecompressorToBash`.
