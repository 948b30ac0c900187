# N98: the monitor missed some messages of damage

**Found by** a model tester of the fix of K11.

**Symptom.** In a script, `zstdcat` passed a truncated gzip file, and `bgzip` a truncated header.

**Cause.** Only listed messages counted as damage.

**Fix.** These are listed, and a failure with no known harmless message now counts too. No cost.

**Test.** `TestUnknownMessageIsDamageAndSilenceDependsOnTheInput`.
