# N337: a tested `pigz-2.8` failed its task (partly open)

**Found by** a model tester of the fix of N290, which caused it.

**Symptom.** `pigz-2.8 -d >f || echo damaged` failed on a truncated input.

**Cause.** That name had a monitor, but the success checks did not know it for a decompressor.

**Fix.** They know a name with a hyphen and a version. No cost.

Still open for other suffixes. Accepting any was rejected (reasoned): `zcat.sh` and `gzip-check` may be scripts.

**Test.** `TestDecompressorWithAVersionSuffixIsMonitored`, `TestKnownBugTestedDecompressorWithASuffixFails`.
