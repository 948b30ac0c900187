# N148: a change of a tool directory failed every old input of `--reuse --publish`

**Found by** a model tester of the fix of [K14](k14-reuse-mixed-program-versions.md).

**Symptom.** After an unrelated file was added, each old input ran again and failed with `OutputConflict`, although its files had the same bytes.

**Cause.** Only `--overwrite` and a retry could replace an object.

**Fix.** With `--reuse`, a task may publish again the bytes that the same user's job published for the same input. Other bytes still conflict, and the message says why the input ran.

**Cost.** The file gets a new version, so a later job over it runs again too.

**Test.** `TestTaskThatIsNotReusedMayRepeatItsFiles`.
