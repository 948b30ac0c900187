# N792: a proxy's duplicate of a refused write replaced a later one

**Found by** a model tester of the core.

**Symptom.** A PUT with a retention got 400, because its bucket had no Object Lock. After the owner had enabled that and written the key, the delayed duplicate got 200.

**Cause.** A first attempt's refusal was fenced only if it was on a list of those that depend on state. Object Lock came later and was not added. Denied permissions and damaged bodies were left out on purpose (the rest of [N252](n252-job-limit-voids-the-token.md)),
and changes of the map were fenced only after 404 and 409.

**Fix.** The list is inverted. Every 4xx of a request with an invocation ID is fenced, except a wrong signature, a body that did not arrive, and a condition that the shard has already fenced.

**Cost.** Such a refusal takes a round trip between the sites, and is a 503 while writes are unavailable.

**What stays.** The refusal of an access key cannot be fenced: nothing proves whose invocation it is.

**Test.** `testDuplicateOfARefusedFirstAttemptChangesNothing`.
