# N176: two machines with slow clocks refused each other's writes

**Found by** a model tester of the fix for [K1](k1-resends-without-an-id.md), as a lead.

**Symptom.** Three machines share an access key and send one write without an invocation ID. The two whose clocks were behind got 503 for as long as their retries alternated.

**Cause.** A fingerprint records one refusal, by which the shard recognizes a retry. Each machine's refusal replaced the other's.

**Fix.** After the first replacement, a refusal stays for 2 s, and that doubles with each further one up to 512 s. So one machine's retry finds its own.
The other's write is identical, changes nothing any more, and succeeds too.

**Rejected.** A list of refusals would give each delayed request several chances to pass as a retry.

**Cost.** One counter in the fence. After two refusals that nobody retries, a slow machine waits for that time too.

**Test.** `TestAlternatingRetriesOfSlowClocksSucceed`.
