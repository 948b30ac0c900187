# N4: a copy or completion confirmed damaged bytes

**Found by** a model tester of stored bytes.

**Symptom.** With one bit flipped in the source's east copy, CopyObject and CompleteMultipartUpload succeeded, and the new objects were unreadable without one west node.

**Cause.** Both link files, and read no byte of them.

**Fix.** Each node reads and verifies its sources before it links them. The gateway already fetched sources that a node reports as damaged. A copy or completion now takes as long as one read of the object
from the node's disk or cache, where it took constant time; the reply's keep-alive covers that. A check in the background would have left a window in which a confirmed object is in one site.

**Test.** `TestComposeRefusesADamagedSource`.
