# K4: an unconfirmed write in one site replaced a confirmed version

**Found by** a model's review of the protocol, and reproduced by a model tester of request histories.

**Symptom.** West's storage nodes were silent, a gateway died during overwrites, and reads finalized them with both copies in east. After the loss of east, keys with a confirmed version were unreadable.

**Cause.** The surviving site cannot tell a staged write that was confirmed from one whose second copy never arrived. It must serve the first, so it served both, and the predecessor's copies became garbage.

**Fix.** The shard stages no write that would replace a version; the gateway commits it after its copies are durable. An unverified write can now only create a key.
A small overwrite takes two round trips between the sites instead of one. Keeping the predecessor until the verification was rejected: after a read has returned the new version, a return to the old one breaks linearizability.
Answering 503 would break reads after a site's loss.

Version 4 stages overwrites again, with [proof that both sites have had the bytes](../overwrites.md).

**Test.** `TestSurvivingSiteResolvesAlone` and `TestCopyWithoutAttestationDoesNotReplaceAConfirmedVersion`.
