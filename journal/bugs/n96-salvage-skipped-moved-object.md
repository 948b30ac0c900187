# N96: salvage skipped a moved object of an earlier salvage

**Found by** a model tester of the operator's tools.

**Symptom.** The restored record named copies that had since moved. Salvage made no new object, and `gc --delete-kept` deleted the only real copies.

**Cause.** In the target bucket, a record with the same size and checksum counted as proof of readable bytes.

**Fix.** It counts only if a node confirms a copy. Otherwise salvage stores the same bytes under that key again, on condition of its ETag.

**Cost.** One check of the holders for each copy that has been salvaged already.

**Test.** `TestSalvageRefillsAnEarlierSalvagedObjectWhoseCopiesHaveMoved`.
