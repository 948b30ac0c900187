# K23: two regressions of the benchmark's interface

Both were on the list of known bugs, which does not say who found them.

- `bench job --runs N` named its writes `run_N_put`, and had no `put`. The report now also sums each operation over the runs, at a rate that leaves out the time between them (`TestOperationsOfSeveralRunsHaveATotal`).
- `--start-at` began the warm-up, although its help names the measured part. The wait now ends one warm-up earlier (`TestMeasuredPartBeginsAtTheStartTime`).

Neither fix has a cost.
