# N886: a DataFrame's index repeated its column

**Found by** a model tester of the clients. Snakemake's usual table was rejected.

See [N863](n863-python-client-differed-from-the-command-line.md) for the cause, the fix and the test.
