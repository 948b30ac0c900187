# N823: a value of --each kept its spaces

**Found by** a model tester of field reports. The job counted 200 of 300 variants.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
