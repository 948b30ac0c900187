# What the command line and the clients delete or replace

`sync --delete` lost data in five ways while exiting with 0, so every call in `internal/cli`, `client` and `python/src` that deletes or replaces an object or a local file was listed,
with what it relies on. A path counts as doubtful if it relies on more than its arguments.

## Objects

| Path | Deletes or replaces | Relies on | Test |
| --- | --- | --- | --- |
| `sync --delete` to a prefix | Keys of its first listing that the source lacks | A whole enumeration without any failure, at least one file in it, and the exclusions. A listing that a grant covers in part is refused, not shortened | `TestSyncMoveAndRemoveFollowTheirModel`, `TestSyncDeletesNothingInDoubt`, `TestOneDeniedKeyDoesNotStandForTheOthers` |
| `sync`, `cp -r`, `cp` | The destination's key | The arguments. The source is the same in two reads, and a copy never writes inside its source | `TestSourceThatChangesAfterItsReadCommitsNothing`, `TestGlobsAndCopies` |
| `cp -`, or from a pipe | A key, only with `--overwrite` | The pipe does not end inside a compressed stream. **Truncated text passes** | `TestPipeThatEndsInsideACompressedStreamStoresNothing`, `TestKnownBugDeadProducerOfTextReplacesAnObject` |
| `put` | Its key | The command's exit status | `TestPutStoresOnlyTheOutputOfASuccessfulCommand` |
| `mv`, `MoveObject` | The destination, then the source | A confirmed copy, and a deletion that is conditional on the copied version. The destination is not a directory's name, nor the source | `TestMoveAndDryRuns`, `TestOppositeMovesOfEqualObjectsLoseNothing`, `TestOneDeniedKeyDoesNotStandForTheOthers` |
| `rm`, `rm -r` | The literal key, and `KEY/` | The arguments; a name that looks like a glob must exist | `TestGlobsAndCopies` |
| `rm --glob` | The matches | All patterns are resolved first, and an ambiguous one is refused | The model, `TestRemoveResolvesEveryGlobBeforeItDeletes` |
| `DeleteObjects` | The given keys | A key that XML would alter is deleted by itself | `TestKeysAreLiteral` |
| `restore` | Nothing: it adds a version | Versioning is enabled, and the key still has the listed content | `TestRestoreKeepsAConcurrentWrite` |
| A local asset, in Go and Python | A key under its content's SHA-256 | The file is unchanged since it was hashed. A running job has pinned its version | `TestToolsAndAssets`, `test_asset_directory_is_renewed_and_must_be_whole` |
| A failed multipart upload | Its own parts | The upload ID that it created or resumed | `TestFailedSourceCommitsNothing` |
| `rb`, `job rm`, `image rm`, `lock`, `admin`, and `--overwrite` of a job | What the server decides | One request with the user's arguments | The servers' tests |

The Python client has no other write, and no deletion.

## Local files

| Path | Deletes or replaces | Relies on | Test |
| --- | --- | --- | --- |
| `sync --delete` to a directory | Files and links | As above, and a walk that follows no link. It keeps partial downloads, and what a key or [an excluded path](deletions-through-links.md) leads to or through | `TestSyncDeletesOnlyWhatTheSourceLacks`, `TestExtraFilesFollowTheirModel` |
| A download | Its destination, by a rename | A verified and synced partial file. Two keys never share a file, and no key leaves the directory | `TestObjectCommands`, `TestGlobsAndCopies` |
| A download to a descriptor, device or pipe | Nothing: it writes in place | The user has named it | |
| A failed download | Its partial file | A random name, or a lock on a derived one | |
| A finished upload | Its record in the cache | A lock on it | |
| `image add` | Its temporary file | It created that | |
| A failed `admin backup` | The manifest and the groups' files | Its claim of the directory, which was empty | |
| `init` | The administrator's exports | The cluster's files were written first, which fails unless the directory is empty | |
| `demo`, `bench` without a cluster | A temporary directory | It created that | |

## What the list found

My first fix let `--exclude 'name/'` skip a dangling link in the source, since its directory might be unmounted. With `--exclude '*/'` that also skipped a link to an unmounted file, whose object `--delete` then removed.
A dangling link fails the upload again, and `TestSyncDeletesNothingInDoubt` has the case.

These stay as they are, because the command says no more than that:

- A source with files in one directory, and an empty mount point beside it, cannot be told from one whose directory was emptied.
- `sync --delete` deletes by name, so also a file that someone adds to a local destination, or rewrites under a prefix, while it runs.
- Several moves to one name that is no directory replace each other, as with mv(1).
