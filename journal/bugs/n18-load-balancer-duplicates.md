# N18: a load balancer's resend was applied twice

**Found by** a model tester of request histories.

**Symptom.** Behind nginx, each PUT that a killed gateway interrupted made two versions.

**Cause.** nginx repeats a request unchanged, with `attempt=1`, and only higher numbers looked for an earlier attempt.

**Fix.** Every attempt with an ID meets the fences and the current version's ID, whatever its number. The fences are those of [K2](k2-retries-applied-twice.md), so a duplicate that arrives after another write changes nothing either. A copy whose source is gone asks the shard before it answers 404, which costs a refused copy one commit.

**Test.** `TestAPI/resent_writes`.
