# N859: a copy ignored maintenance

**Found by** a model tester of the operator's tools.

**Symptom.** 20 of 200 copied objects were unreadable during an approved stop.

**Cause.** Copies, parts, completions and tasks' outputs prefer certain nodes, and only placement avoided those in maintenance.

**Fix.** A node in maintenance is never preferred.

**Cost.** Such a copy or completion sends its bytes to another node.

**Test.** `TestCopiedObjectAvoidsTheNodesInMaintenance`.
