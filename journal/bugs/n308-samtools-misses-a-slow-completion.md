# N308: samtools missed a completion that failed after 12 s

**Found by** a model tester of the clients.

**Symptom.** As in [N253](n253-samtools-misses-a-failed-upload.md), samtools stored nothing and exited 0, without a proxy.

**Cause.** A slow completion sends its headers before the outcome is known, and they lacked the framing that makes htslib notice an error.

**Fix.** That reply has the framing too. With samtools 1.16.1, such a failure then exits 1, and a slow success still exits 0.

**Cost.** One connection for each slow completion.

**Test.** `TestSlowReplyToHTSlibEndsItsConnection` checks the framing.
