# N349: an index of another version passed

**Found by** a model tester; [the first fix](n354-output-links-and-stale-files.md) restored the programs' own warning.

**Symptom.** A task read a replaced BAM with its old index, and succeeded.

**Cause.** Nothing compared the two.

**Fix.** An index that a job has made names its input's version in its provenance, or its sibling's attempt. Another version fails the task, even with equal bytes. Only htslib's index suffixes count, since a mate or a checksum may outlast its input. An index that a client has uploaded stays unchecked: times prove nothing, because a recursive upload usually finishes the index first.

**Test.** `TestIndexOfAnotherVersionFailsItsInput`, and `TestKnownBugUploadedIndexOutlastsItsData` for the rest.
