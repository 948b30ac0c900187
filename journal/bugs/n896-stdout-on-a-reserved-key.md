# N896: a stdout and a named file could share a key

**Found by** a model's review of the code.

**Symptom.** With `--publish` equal to `--output`, a file named `$MOBULA_JOB_ID/reduce-00000` and the stdout replaced each other, and the job succeeded.

**Cause.** `putOutput` ignored reservations, and the check of keys ran only without `--publish`.

**Fix.** A stdout waits for the reservation of its key, and a published file among the job's own stdout keys fails with `OutputConflict`. No cost.

**Test.** `TestOutputWaitsForTheReservationOfItsKey`, `TestPublishedFileWithTheKeyOfAStdoutFailsItsTask`.
