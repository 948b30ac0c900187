# N793: the resend of an applied conditional DELETE got 404, 412 or 503

**Found by** a model tester of the core.

**Symptom.** After a lost reply, `mobula mv` said that the source was not deleted, although it was.

**Cause.** The gateway evaluated `x-amz-mobula-if-version` before the shard's fence could answer. Its refusal then found the first attempt's delete marker, whose outcome `CODE_OK` it took for "nothing was applied".

**Fix.** The gateway passes the version to the shard. Only after a refusal does it read the key, to choose between 404 and 412. A refusal that finds a delete marker of its invocation is a 503. A move saves one lookup.

**Test.** `testResentDeleteOfAVersionGetsItsOutcome`.
