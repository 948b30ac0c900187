# N85: a copy onto its own key undid a concurrent write

**Found by** a model tester of the core.

**Symptom.** A metadata update put the previous bytes back over a confirmed PUT, in 11 of 20 keys.

**Cause.** The commit did not check that the source was still current.

**Fix.** The commit names the source's blob and tags. If either has changed, the gateway starts again, and answers 503 after five attempts. `If-Match` would not do: its 412 is stored as the invocation's outcome.

**Test.** `TestCopyOntoItsOwnKeyKeepsAConcurrentWrite` and `TestCopyOntoItsOwnKeyKeepsConcurrentTags`.
