# N822: a commented row ran

**Found by** a model tester of field reports. An excluded sample counted in the total.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
