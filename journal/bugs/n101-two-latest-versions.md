# N101: a page of versions had two latest versions of a key

**Found by** a model tester of request histories, by reading the code.

**Symptom.** A test that deletes the current version between two reads of one page got two entries with `IsLatest`.

**Cause.** A page can take several reads of a shard, and a later one saw the promoted version.

**Fix.** Within a page, only a key's first entry is the latest, as it was in the first read. No cost. No case without a latest version was found: each read is one snapshot, and a cursor between keys precedes all versions of the next key.

**Test.** `TestVersionPageHasOneCurrentVersionOfAKey`.
