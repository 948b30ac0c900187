# N855, N856: three detectors of compression disagreed

**Found by** a model reviewer of the code.

**Symptom.** `image add` rejected an archive from `pzstd`, which starts with a skippable frame, and a gzip archive with trailing zeros. As inputs, both files were intact.

**Cause.** Inputs, `--split` and images each had their own magic numbers, and images had their own decoders.

**Fix.** Package `compression` has the one detector, and the decoders with their rule for trailing bytes. `--split` now names another compressed format, where it relied on a NUL byte near the start.
It still refuses a file that is only gzip's first byte, because its command would get that as text.

**Cost.** An image in BGZF now needs its EOF marker. Its zstd layers are decoded in one goroutine; that was not timed.

**Test.** `TestZstdArchiveMayStartWithASkippableFrame`, `TestGzipArchiveMayEndInZeros`, `TestMalformedFilesAreRefused`.
