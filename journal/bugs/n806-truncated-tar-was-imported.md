# N806: a truncated tar archive was imported as an image

**Found by** a model review of the code.

**Symptom.** An archive that ended behind a PAX header gave an image with 8 of 20 files.

**Cause.** The end marker was inferred from 512 consumed bytes, but `archive/tar` also reports an ordinary end after an extended header.

**Fix.** Everything after the last member must be zeros, for at least a block. Testing only the last block would not do: the terminator of a GNU name of 512 bytes has a block of zeros. No cost.

**Test.** `TestArchiveThatIsCutAtAnyBlockIsRejected`.
