# N820: a quote swallowed rows

**Found by** a model tester of field reports. Two of four rows got no task.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
