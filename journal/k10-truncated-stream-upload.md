# K10: a dead producer's output replaces a good object (open)

**Found by** a model review of the clients.

**Symptom.** `producer | mobula cp - s3://...` stores a truncated object if the producer dies. `s5cmd sync --delete` deletes local files when a listing gets 503.

**Cause.** A pipe ends in the same way after success and failure, and only the producer's parent gets its exit status. s5cmd takes a failed listing for an empty one.

**No complete fix exists** in Mobula. Finding the writer through `/proc` races with its exit, and misses earlier stages of the pipeline. Rejecting truncated gzip would cover one
format, and refuse bytes that a user may mean to store. A gateway that cannot list has no other truthful reply than an error.

**Test.** `TestKnownBugK10DeadProducerReplacesObject`.
