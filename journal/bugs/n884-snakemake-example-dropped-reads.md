# N884: the Snakemake example dropped reads

**Found by** a model tester of the clients. None of 100 reads with a tab in the header passed.

See [N826](n826-snakemake-example-kept-old-results.md) for the cause, the fix and the test.
