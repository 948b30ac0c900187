# N827: a sparse shuffle gave everyone 503, and could not be cancelled

**Found by** a model tester of limits.

**Symptom.** With 4,000,000 map results of one line and 1,024 reducers, no reducer ended, and the metadata nodes lost their leaders.

**Cause.** A page of results ended only with enough matches, so each reducer read a whole shard in one query. That took no credit, and ran on after the reducer's timeout, beside its next attempt.

**Fix.** Pages end by what they examine and pay for it, a host bounds its scans, and a query stops at its caller's deadline. See [bounded queries](../bounded-queries.md), which has the audit of all queries.

**Cost.** A sparse scan takes more round trips, and on a saturated host only the jobs' share of the CPU. That includes the search for a glob's first match at a submission.

**Tests.** `TestSparseScanOfResultsEndsItsPagesByExaminedRows`, `TestScanAfterATaskPagesTheEarlierRowsOnlyWithoutVersion4Replicas`, `TestScanStopsWhenItsCallerHasGone`,
`TestScansOfOneJobNeitherFillAHostNorDelayOthers`, `TestScanLeavesAReplicaWhoseScansHang`, `TestFirstPageOfAJobIsChargedForItsExaminedRows` and `TestTimeoutOfAScanAppliesToEachPageOfAShard`.
