# N286: a damaged inode kept a metadata node out of service (partly fixed)

**Found by** a model's review of the code, and repeated on real processes with `debugfs clri` on ext4.

**Symptom.** With a damaged inode of a log segment, the metadata role repeated its start for ever. With one in a database, the replica discarded that and then could install no snapshot; this was shown in a Go test.

**Cause.** Only EIO counted as damage of the log, and ext4 reports an inode with EUCLEAN or EBADMSG. Such a file can also be neither renamed nor removed.

**Fix.** All three codes are damage. An unreadable segment is never recycled, and its failed removal does not stop the truncation.
A database that cannot be removed is renamed to `damaged-*`.

**Cost.** Those files keep their space until the file system is checked.

**Still open.** If the inode is that of a directory or of `LOCK`, its name cannot be used again, and the kernel refuses to rename it. The node would have to abandon the parent directory with its intact
files, which was not built: [N271](n271-disk-error-at-a-start-discarded-databases.md) came from such a decision.
Renaming `consensus` would cover only its own entries, fails if it is a mount point, and would move the metadata to another disk if it is a link.

**Test.** `TestDamagedInodesPreventNeitherOpenNorTruncate`, `TestDatabaseWithADamagedInodeIsReplacedByASnapshot`, and for the rest `TestDamagedDirectoryInodeKeepsTheReplicasFromStarting`.
