# N1163: a SIGPIPE hid a real failure

**Found by** a model tester of the fix of N1121, which caused it and is undone. [N1121](n1121-python-fails-before-head.md) has the cases and their cause.

**Test.** `TestSIGPIPEExcusesNoOtherFailure`.
