# N68: a restart broke the download of an overwritten key

**Found by** a model tester of the stored bytes.

**Symptom.** A key was overwritten during a long GET. When the serving node restarted, the other copy was gone.

**Cause.** A reader held leases only on the copies that it had read from.

**Fix.** A read of more than one chunk leases every copy after its first chunk, without waiting for the answer.

**Cost.** One small call and one message to each other holder for a read above 1 MiB, and a renewal every 5 s.

**Test.** `TestReaderOfADeletedBlobSurvivesTheLossOfItsFirstNode`.
