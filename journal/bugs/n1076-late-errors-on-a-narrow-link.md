# N1076: uploads on a narrow link failed late, and all of them

**Found by** a model tester's history checker behind a throttled proxy: errors came after 10 to 22 s.

**Symptom.** On a link of 1.6 MB/s with five times that on offer, uploads of 2 and 8 MiB got "site is unreachable" up to 32 s after their last byte, and none succeeded. Writes of up to 1 MiB were answered within 10 s.

**Cause.** A chunk took longer than the 6 s after which a silent connection is closed, and pings waited behind it. The gateway took the node for lost, and had each other node of that site fetch the whole object over the same link.

**Attempt, undone.** In commit d6cfce09 the receiver of a slow frame reported progress, such nodes shared one window, and a new upload was refused if its turn did not come within 7 s. It passed this case,
but a model tester found three more common ones that it made worse. See [the design](../narrow-link.md#large-uploads). The bug is open.

**Test.** `TestKnownBugSlowChunkLosesItsConnection`.
