# N899: reuse ignored `--join text`

**Found by** a model's review of the code.

**Symptom.** A job with `--split` and no `--join` took results whose pieces had been joined as text.

**Cause.** The map digest covers only `--join bytes`.

**Fix.** `IsSameAnalysis` compares both fields, which leaves the stored digests valid. No cost.

**Test.** `TestResultOfAnotherJoinRunsAgain`.
