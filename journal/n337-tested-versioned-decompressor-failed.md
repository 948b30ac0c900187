# N337: a tested `pigz-2.8` failed its task

**Found by** a model tester of the fix of N290, which caused it.

**Symptom.** `pigz-2.8 -d >f || echo damaged` failed on a truncated input.

**Cause.** That name had a monitor, but the success checks did not know it for a decompressor.

**Fix.** All use one definition: a known name, optionally with a hyphen and a version. No cost.

**Test.** `TestDecompressorWithAVersionSuffixIsMonitored`.
