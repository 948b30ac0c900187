# N828: a sheet with thousands of globs was never accepted

**Found by** a model tester of limits.

**Symptom.** 3,000 rows such as `s3://lab/reads/*/SAMPLE_*.fq` over 100,000 objects got 503 at every attempt. With `--after` the job stayed queued.

**Cause.** The submission scanned the prefix once for each glob, although a sheet does not use the answer. The listing, the lookups of pinned keys and the rows of the table also tested every key against every glob.

**Fix.** A sheet skips that check, and other jobs scan each distinct prefix once. `glob.LiteralIndex` gives each glob the literal that the fewest others have, so a key meets only the globs whose literal it contains.
The shards and the table both use it from 16 globs on.

**Cost.** A page of a pin with many globs builds the index again. Globs that differ only in their wildcards are still tested one by one, in [bounded pages](../bounded-queries.md).

**Tests.** `TestGlobsWithOnePrefixShareOneScan`, `TestGlobsWithOnePrefixTestOnlyTheirCandidates`, `TestLiteralIndexMissesNoMatch` and `TestLiteralIndexSeparatesGlobsWithOnePrefix`.
