# N821: an invisible difference split a sample

**Found by** a model tester of field reports. Its lanes formed two groups.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
