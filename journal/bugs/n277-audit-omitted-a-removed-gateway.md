# N277: `admin audit` silently omitted a removed gateway's records

**Found by** a model tester of the operator's tools.

**Symptom.** After the removal of the gateway that had deleted a key, `admin audit KEY --since 1h` showed only the PUT and exited with 0.

**Cause.** Records lie only on their gateway, and a lookup skipped removed gateways.

**Fix.** The map records the time of a removal. A lookup whose `--since` precedes that of a gateway names it and exits with 1, as after an eviction, and the removal's plan mentions the records.
At first a lookup without `--since` did not report them, because it then fails for ever. But it looked complete, so now it fails, and the message names `--since`.
The records are not moved to another gateway. That is part of [K37](k37-audit-records-lost.md).

**Cost.** None.

**Test.** `TestAuditReportsAGatewayThatHasLostItsLogInThePeriod`.
