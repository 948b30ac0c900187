# N391: a zstd patch counts as damaged (partly open)

**Found by** a model tester of damaged inputs.

**Symptom.** A task that applied an intact file from `zstd --patch-from` failed with `truncated or corrupt`.

**Cause.** A patch has no dictionary ID. Without its reference, its first match lies before the start of the content, as a corrupt offset can.

**Fix.** The task has the reference. If `zstd` with `--patch-from` or `-D` exits with 0, it has verified what it has read, so those reads do not count. `zstdcat`, and `-f` without `-o`, copy what they cannot decode, and prove nothing.

**Still open** for other readers, and for a named file. Taking that error for a patch would pass corrupt files, and a false failure is the lesser fault.

**Test.** `TestZstdProvesItsPatchIntact`, and `TestKnownBugZstdPatchCountsAsDamaged` for the rest.
