# N335: a node without a free descriptor reused stale results

**Found by** a model tester of the fix of [N323](n323-dropped-descriptor.md).

**Symptom.** Under that fault, over 20 of 40 jobs with `--reuse` kept a result from before a change of a tool's data. Some other jobs failed with a false `ToolMismatch`.

**Cause.** The searches for programs and their changes took every error for a file that tasks cannot read either.

**Fix.** `EMFILE`, `ENFILE`, `ENOMEM`, `EIO` and `ESTALE` count as a change for `--reuse`, and discard the attempt if they hit the checksums of programs.

**Cost.** After such an error, a node runs the job's tasks instead of reusing them. While a named program or tool file gives `EIO`, the node completes none of the job's tasks.

**Tests.** `TestSearchWithoutDescriptorsAssumesAChange` and `TestProgramSearchRecordsAReadFault`.
