# K11a: a truncated object passed in a reducer's stdin

**Found by** the project's own review.

**Symptom.** A truncated object passed if binary data without a magic number followed it.

**Cause.** Those could be the pieces of one file, and nothing verified that.

**Fix.** The node then reads the pieces again, and checks them as one file. Failing every truncated object would have been simpler, but breaks `zcat` over the output of `split`.

**Cost.** Such pieces are fetched and decoded twice.

**Tests.** `TestStreamChecksEachPart`, `TestDamageFailsAReducer`.
