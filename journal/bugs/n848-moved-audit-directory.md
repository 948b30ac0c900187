# N848: a moved audit directory went unreported

**Found by** a model tester of the operator's tools.

**Symptom.** After `mv audit archive` under a running gateway, `admin audit` showed neither earlier nor later deletions, and exited with 0.

**Cause.** The gateway kept writing to its open file, and a lookup listed the absent directory as empty. Only a start compared the directory with the map.

**Fix.** Each flush checks that the open file's path still names it, and otherwise continues in a new file. The log also remembers its files, and compares them with the directory at each lookup, new file and stop.
So it notices one deleted old file too. Either case writes a record of the loss, which survives a restart and makes `admin audit` exit with 1.

Failing every lookup while `start` is absent was rejected: later records would still go to the moved file, and single files would be missed.
Files that are deleted while the gateway is stopped, without `start`, remain unnoticed (K37).

**Cost.** Two `stat` calls for each flush.

**Tests.** `TestLookupReportsRemovedFiles`, `TestLookupReportsAnEarlierCopyOfTheOpenFile`.
