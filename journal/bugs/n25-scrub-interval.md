# N25: a scrub took up to twice its interval

**Found by** a model tester of the stored bytes.

**Symptom.** With `--scrub-interval 48s`, half of 32 damaged copies were still not found after 60 s.

**Cause.** A pass lasted one interval and started at a random shard, so a copy could be first in one pass and last in the next. A restart also lost the
position.

**Fix.** A pass lasts half the interval, which holds the bound however writes and deletes shift a copy's position. The order is fixed, and the position is saved
in `scrub-cursor`.

**Cost.** The scrub reads twice as much: 10 MB/s for 6 TB at the default interval, by calculation.

**Test.** `TestScrubVerifiesEachCopyWithinItsInterval`, in simulated time.
