# N391: a zstd patch counts as damaged (open)

**Found by** a model tester of damaged inputs.

**Symptom.** A task that applied an intact file from `zstd --patch-from` failed with `truncated or corrupt`.

**Cause.** A patch has no dictionary ID. Without its reference, its first match lies before the start of the content, as a corrupt offset can.

**Tried and undone** (a1be8932). The task has the reference, so the reads of a `zstd` with `--patch-from` or `-D` that exited with 0 did not count. A model tester of that fix passed truncated inputs with it (N1161):

- zstd also decodes gzip, and accepts BGZF that is cut at a block: `zstd -dc -D dictionary` gave 12,731 of 100,000 lines.
- The reference is read too, and nothing verifies it.
- `-f` copies what zstd cannot decode, and the pattern for it missed `-dcfD` and `-dcfT0`.

| Other option (not built) | Why not |
| --- | --- |
| Excuse only corruption in a zstd operand | The excuse is a property of a process, and would have to be one of a file and a kind of damage. The check stops at the first error, which hides a truncation behind it |
| Take that error for a patch | It would pass corrupt files, and a false failure is the lesser fault |

**Tests.** `TestKnownBugZstdPatchCountsAsDamaged`, `TestReferenceOptionOfZstdHidesNoDamage`.
