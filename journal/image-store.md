# The stored form of images, and where they live

No container image ran, and a conda environment had too many files for `--asset`. This entry covers the import, the names and the settings.
All times are CPU times on a 32-thread machine with a load average of 50 to 70, so they are high, and only their ratios are reliable.

## One flattened stream

The client flattens layers, and a prefix with its base, into one tar stream. A node then never stacks images or interprets a whiteout,
and a base can be removed or unshared without breaking what was built on it. The cost is one more copy of the base in each prefix image
(76 MiB for the Debian base), and a download of the base for each import. Separate layers would share that, but need references between
objects of different owners. They were not built.

The flattening happens in a tree in memory, not in a temporary directory, so no path of an archive reaches the kernel.
`mutate.Extract` of go-containerregistry was not used: entries below a link and hard links to removed files need a tree anyway, and the order must be canonical.
The library's `tarball` reader computes a layer's digest from the file instead of comparing it, and `layout` reads only directories, so both formats
are read through one small function that verifies each blob and each diff ID. Its registry client uses plain HTTP for private addresses, which a transport now refuses.

| Files in a tar | CPU, with zstd | Peak memory |
| --- | --- | --- |
| 100,000 | 2.6 s | 120 MB |
| 1,000,000 | 23 s | 584 MB |
| 2,000,001, refused | 17 s | 559 MB |
| One sparse file of 300 GiB in a directory, refused | 0.03 s | |

An image of 50 GB was not imported: the disk was too small.

## Compression

On the tar of a conda-forge R environment, 1.42 GB. Decoding is the range of three runs.

| Codec | Size | Encoding, s/GB | Decoding, s/GB |
| --- | --- | --- | --- |
| S2 | 49% | 2.1 to 2.5 | 0.6 to 0.8 |
| S2, better | 46% | 4.5 | 0.8 to 0.9 |
| gzip | 37% | 10.2 | 3.3 to 4.0 |
| zstd, fastest | 35% | 7.5 | 2.6 to 2.8 |
| zstd, default | 30% | 11.5 | 3.2 to 3.3 |
| zstd, better | 27% | 32.1 | 2.4 to 3.5 |

SHA-256 adds 0.6 s/GB. The first guess was zstd, and commit "Compress images with S2" replaced it. Every node decodes the image before its first task:
S2 saves it 2.5 s/GB, and sends 0.19 GB more to each of three children, which is 0.5 s at 10 Gbit/s and 4.6 s at 1 Gbit/s. Importing that environment with its base
went from 34 s to 8 s, and its stored size from 442 to 743 MiB. The digest is that of the uncompressed stream, so the codec can change again.

## Modification times

| Option | Fault |
| --- | --- |
| Keep all times | A copy of the same files has another digest, and `--reuse` runs everything again |
| One time for all | Every `.pyc` with a timestamp is stale, and each task compiles what it imports: 457 modules for pandas |
| One time, and rewrite the `.pyc` headers | Alters users' bytes |
| Give each source the time in its `.pyc` | Revives stale bytecode of an edited source: a wrong answer |
| One time, except where that would change Python's comparison | Chosen |

In the image, `import pandas` finds 457 current files and one stale one, which is also stale outside it. R starts and runs `makeCluster` with the one time.
Caches of other programs that record a time, such as fontconfig's, are stale in an image; those were not examined.

## Names

| Option | Fault |
| --- | --- |
| Objects in the user's own bucket | The user can put other bytes under a digest |
| Names as rows of the cluster map, bytes as objects | Two commits for each addition and removal. An interruption leaves bytes that count against a quota and that nobody can list, and nothing may be deleted for lack of a record |
| Everything as objects of a hidden bucket for each user | Chosen. An interruption leaves a version that `image ls` shows. Quota, grants, pins, repair and backups needed no change |

A job checks its access to the image only at its submission. With a read scope, as for inputs, `image rm` would have failed the running jobs of those with whom it was shared.

The default image is a copy, made of hard links. Refusing `image rm` for it instead would need one transaction over a shard and the control group.

`user rm --transfer-to` copies each name to the new owner as hard links, with its grants, removes the original, and then deletes the user. An image bucket's ID derives from its user's, so it cannot change owner.
Deleting the user before the originals would leave unreachable bytes after an interruption. Merging into a name that the new owner already has would move that name or share their versions, so it is refused.

Otherwise a user's deletion is refused while they own an image. An upload checks its user again before it commits. One that commits within the few milliseconds of the deletion itself would still leave a version that nobody can name, which only occupies space.

## Settings

`dev up` passed `--repair-delay 30s` to each node, which would have overridden the setting on every local cluster; it now sets the setting.
The pacer kept the time of the next operation, so after one large copy at a tiny `repair-bandwidth`, a higher one would have applied only hours later. It now keeps the debt in bytes and reads the rate every second.
