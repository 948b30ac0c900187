# E2: salvage lost headers and tags

**Found by** a model's review of the documents.

**Symptom.** Salvaged objects had no headers, user metadata or tags.

**Cause.** Only the lost record had them.

**Fix.** Partial. A copy's label has those of its write, if all fits into a label's 2,047 bytes.

**Still open.** Longer ones, tags that were set later, and outputs of up to 256 bytes exist only in the metadata. A larger label changes the format of every segment.

**Cost.** Their length, in each copy.

**Test.** `TestSalvageKeepsHeadersAndTags`; `TestKnownBugSalvageLosesLongHeaders` shows the rest.
