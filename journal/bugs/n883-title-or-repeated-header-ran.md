# N883: a title or a repeated header ran as a row

**Found by** a model tester of the clients. A mean was 23.33 in place of 35.

See [N819](n819-sheets-were-misread.md) for the cause, the fix and the test.
