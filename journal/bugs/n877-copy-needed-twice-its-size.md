# N877: a copy needed twice its size on another node

**Found by** a model tester.

**Symptom.** If the source's nodes were full, CopyObject got 503 although another node had room for the object.

**Cause.** That node fetches a temporary copy, and links it under the new ID and label. A link counts against the capacity, because repair would write it in full, and so did this one, whose source is deleted at once.

**Fix.** The request says that its source is temporary. A node of version 4 ignores that, and behaves as before.

**Not built.** Fetching directly under the new ID: a node of version 4 would keep the source's label, and salvage would return the copy under the wrong key.

**Test.** `TestCopyNeedsOnlyItsSizeOnAnotherNode`.
