# N1110: every local user could read a node's objects

**Found by** a model developer, while it listed what group 65533 can reach for [E15](e15-tasks-share-the-roots-inodes.md).

**Symptom.** With `--data-dir` on an existing directory of mode 755, such as a disk's mount point, any account of the machine could read `blobs/` and `task-cache/`.

**Cause.** Both had mode 755 and their files 644. They relied on the data directory, which has mode 700 only if the node or systemd creates it.

**Fix.** Both are created with mode 700, like `consensus/` and `audit/`. A start removes the others' permissions from an existing `blobs/`, and keeps the group's, which a backup agent may use.
Changing the data directory's own mode was rejected: it may be a directory that other programs share. So `topology` and `known-map`, which have names but no object or secret, follow that mode.

**Cost.** One `stat` at the start.

**Test.** `TestOtherUsersCannotEnterTheDirectoriesWithData`.
