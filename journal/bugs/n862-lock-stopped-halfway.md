# N862, N864: lock commands stopped halfway

**Found by** a model tester of field reports.

**Symptom.** `lock retain -r` stopped at an object with a longer retention each time, and left most objects unlocked (N862). `lock enable --days 99999` failed, but had enabled versioning (N864).

**Cause.** The first error ended the loop. Only the second of two requests checked the days.

**Fix.** An object's refusal is reported and counted, and the others continue; an outage still stops all. The limit of the days is checked before the first request.

**Test.** `TestLockCommands`.
