# N120: `rename(2)` fails on a directory of `--init`

**Found by** a model tester.

**Symptom.** It returns EXDEV. `mv` then copies, and works; Python's `os.rename` and Perl's `rename` fail.

**Cause.** The files of `--init` are an overlay's lower layer. Renaming such a directory needs `redirect_dir`, which the kernel refuses together with `userxattr`, and a user namespace needs that.

**Failed attempts,** with overlays mounted in a user namespace on Linux 7.3:

| Attempt | Result |
| --- | --- |
| `redirect_dir=on` | The mount fails |
| The directories in the upper layer, with `metacopy` files that lead to a data-only layer, as for N188 | The rename works, but opening a file gives EPERM |
| The directories in the upper layer, with hard links to the files | The rename works, but a task's write changes the file for all other tasks |

**Still open.** The remaining option is a copy of those files for every task. It was not built: the error is explicit, and a reference genome has gigabytes.

**Test.** `TestDirectoryOfInitCanBeMovedButNotRenamed`.
