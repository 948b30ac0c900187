# N248: a replica with an unreadable sector was never rebuilt

**Found by** a model tester of the operator's tools.

**Symptom.** One block of a table gave EIO. The status was `healthy`, and every backup failed.

**Cause.** Only Pebble's checksum errors counted as damage.

**Fix.** A replica whose state hash fails with an error of the disk discards its database once a voter has hashed its own at that index. That happens hourly, and at once when a backup meets the error.

**Rejected.** Discarding at any EIO: a passing fault of shared storage would discard every replica's database.

**Cost.** The backup that meets the error still fails, and says to repeat it.

**Test.** `TestUnreadableDatabaseIsRebuilt` and `TestDatabasesStayIfAllAreUnreadable`.
