# N826, E11, N884: the Snakemake example gave old or wrong results

**Found by** model testers of the clients.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| N826 | Another `reads=` gave "Nothing to be done" | Only `min_length` was in `params` | All settings are |
| E11 | So did `--forceall` | Snakemake 7 runs a `run:` block in a child that decides again | The steps are a `script:` |
| N884 | Reads with a tab in their header were dropped | `paste` joined each read's lines with tabs | awk counts lines |

The other half of E11, `007` as `7`, is [pandas' reading](n881-pandas-recipe-emptied-cells.md).

**Test.** `test_snakemake_steps_run_in_place_and_reuse_results`.
