# N303: a submission was silent for minutes if its assets were unreadable

**Found by** a model tester, as a lead.

**Symptom.** With both copies of a directory of 48 stored assets down, `job submit` printed nothing for 96 s.

**Cause.** The check for CRLF and byte order marks read 16 files at a time, retried each read, and ignored its error.

**Fix.** The first read that fails with a transient error after its retries ends the check, with a warning. The same submission took 32 s.

**Cost.** The other stored assets then get no warning about their text.

**Test.** `TestInspectionStopsAtAnUnavailableAsset`.
