# N293: `admin audit` does not report a gateway's replaced disk (open)

**Found by** a model tester of the operator's tools.

**Symptom.** A gateway deleted a key and restarted with an empty data directory. `admin audit --since 1h` lacked the deletion, and exited with 0.

**Cause.** A log does not know that it had a predecessor.

**Why it is open.** No fix was built. The log's start time alone would make lookups fail for every new gateway and cluster. Telling those apart needs the time of the first registration in the map, which existing nodes lack. It is part of [K37](k37-audit-records-lost.md).

**Test.** `TestKnownBugAuditOmitsAGatewayWithoutAWarning`.
