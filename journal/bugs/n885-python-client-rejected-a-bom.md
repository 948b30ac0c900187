# N885: the Python client rejected a byte order mark

**Found by** a model tester of the clients. The command line reads such credentials.

See [N863](n863-python-client-differed-from-the-command-line.md) for the cause, the fix and the test.
