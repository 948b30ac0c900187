# N882: the Python client did not report omissions

**Found by** a model tester of the clients. A job counted 1 of 3 matches without a message.

See [N863](n863-python-client-differed-from-the-command-line.md) for the cause, the fix and the test.
