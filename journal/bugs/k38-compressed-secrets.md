# K38: Raft packets with secrets were compressed

**Found by** a model's review of the code.

**Symptom.** None observed. The size of a compressed packet reveals repetitions between a secret key and text that a user chose.

**Cause.** Compression was decided by the message's type.

**Fix.** It is decided for each message. A packet with entries or proposals of the control group is not compressed.

**Cost.** The shards' entries in such a packet are not compressed either.

**Test.** `TestPacketsWithCommandsOfTheControlGroupAreNotCompressed`.
