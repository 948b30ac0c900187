# N1241: `job rm` hid the stale group of an edited reducer

**Found by** a model developer, from a model tester's lead that the removal changes a verdict.

**Symptom.** A job published a file for each group. An input was deleted, and the job was repeated with `--reuse --overwrite` and an edited reduce command.
It failed and named the lost group's file, as it should. After `job rm` of the first job it succeeded, with that file among the others.

**Cause.** With other commands, two stages have the same tasks only if they form their groups alike. A tombstone has no stages, so that comparison was always false.
Its files were also looked for in the later job's phase, which an added map shifts.

**Wrong guess.** The lead had been [explained by reading](../stale-files.md) as a group that has lost only a later input. That case exists, but hides nothing of a group whose inputs are all gone. Running one history with and without the removal showed this one.

**Fix.** The tombstone keeps the variable or pattern and the last phase of each stage with groups, and both kinds of plan go through one comparison. No deletion depends on it.

| Rejected | Why |
| --- | --- |
| Name every group file whose first input is gone | The removal would then change the verdict the other way, for another analysis with other groups |
| Apply the later job's pattern to the file's input | A group of a variable has no input |

**Cost.** The pattern's bytes in the tombstone of a job with `--publish`. Version 4 keeps no such field, so a job that it has removed behaves as before.

**Test.** `TestRemovalKeepsTheVerdictOnTheGroupsOfAnEditedReducer`.
