# N865: the refusal of a workbook did not name it

**Found by** a model tester of field reports. The message asked for UTF-8.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
