# N120: `rename(2)` fails on a directory of `--init`

**Found by** a model tester.

**Symptom.** It returns EXDEV. `mv` then copies, and works; Python's `os.rename` and Perl's `rename` fail.

**Cause.** The files of `--init` are an overlay's lower layer. Renaming such a directory needs `redirect_dir`, which the kernel refuses together with `userxattr`, and a user namespace needs that.

**Still open.** The alternative is a copy of those files for every task. It was not built: the error is explicit, and a reference genome has gigabytes.

**Test.** `TestKnownBugDirectoryOfInitCannotBeRenamed`.
