# N125: `--reuse` missed programs that a job names indirectly

**Found by** a model tester of jobs.

**Symptom.** Results of two versions of a tool were mixed for `python3 call.py`, `${CALLER:-varcall}` and a `PATH` set by the job.

**Cause.** [The search](k14-reuse-mixed-program-versions.md) read only scripts with `#!` or `.sh`, kept the `-` of `:-`, and knew only the default `PATH`.

**Fix.** It also reads the variables, and assets with a script's extension or none. No search of text is complete, so a job that names anything in a tool directory now depends on all of them.

**Cost.** Installing an unrelated tool runs such a job's tasks again.

**Test.** `TestReuseFindsToolsThatAreNamedIndirectly`.
