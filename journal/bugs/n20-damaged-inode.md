# N20: a copy with a damaged inode was never repaired

**Found by** a model tester of the stored bytes.

**Symptom.** ext4 answered EBADMSG for one data file. No read, scrub or `fsck --verify` flagged the copy, and the status stayed `healthy`.

**Cause.** Only ENOENT, EIO and a short file counted as damage.

**Fix.** The list is inverted: every error code is damage, except those about the process, such as EMFILE and ENOMEM.

**Cost.** A wrong guess fetches one copy again. The old files stay until the new ones are durable.

**Test.** `TestDamagedInodeAffectsOnlyItsOwnCopies`, `TestLackOfDescriptorsIsNoDamage`.
