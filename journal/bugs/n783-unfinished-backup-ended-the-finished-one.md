# N783: an unfinished backup ended the finished one's retention

**Found by** a model tester of the operator's tools.

**Symptom.** After a killed `admin backup`, the deletion of objects that were newer than the finished backup pushed that one over its limit. Its restore lacked 5 of 20 objects.

**Cause.** A retained row was charged to every backup, because its key kept it for as long as any earlier backup lived.

**Fix.** A row is charged only to the backups that may list it. Charging alone would have left the killed backup's rows in place, uncounted, so the key now also has the number of the first such backup.
The cleanup skips each range of rows that still has a backup with one seek. A write index in the row's value was rejected: every cleanup, which each change of a pin starts, would read all retained rows.

**Cost.** 16 bytes in the key of a row that an earlier backup does not list. A backup is still charged for what is deleted between its start and its snapshot, which it does retain.

**Test.** `TestBackupsRetainAndCountExactlyWhatTheyList`, against a model, and `TestInterruptedBackupsEndByThemselvesAndSpareTheFinishedOne`.
