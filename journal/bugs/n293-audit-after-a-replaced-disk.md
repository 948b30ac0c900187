# N293: `admin audit` did not report a gateway's replaced disk

**Found by** a model tester of the operator's tools.

**Symptom.** A gateway deleted a key and restarted with an empty data directory. `admin audit --since 1h` lacked the deletion, and exited with 0.

**Cause.** A log does not know that it had a predecessor.

**Fix.** The log's start time alone would make lookups fail for every new gateway and cluster. So a gateway registers it, and the map records when one start has replaced another.
A disk that is replaced before the gateway's first start with version 4, or by an older copy of itself, is not noticed. That is part of [K37](k37-audit-records-lost.md).

**Test.** `TestAuditReportsAGatewayThatHasLostItsLogInThePeriod`.
