# N907: the index of a sheet's job or a reducer outlasts its data

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** A job indexed a BAM through `--tasks` or `--reduce-files`. After the BAM was replaced, a task counted 0 of 50 reads and succeeded.

**Cause.** A provenance has the URL and version of one input. A row or a reducer may read many, and records none.

**Fix.** The index's provenance has the checksum of the data that the job had beside it; see [stale files](../stale-files.md).

**Test.** `TestIndexThatWasMadeWithoutItsDataIsChecked`.
