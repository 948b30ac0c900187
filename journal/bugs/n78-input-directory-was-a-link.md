# N78: `find "$MOBULA_INPUT_DIR"` found nothing

**Found by** a model tester of the clients.

**Symptom.** A `--reduce-files` job with `find` or `tar` skipped every input, and succeeded.

**Cause.** `/input` was a symbolic link that selected the directory in memory or the one on disk.

**Fix.** It is the directory in memory, and files on disk are mounted over it. No cost.

**Test.** `TestInputDirectoryIsNoLink`.
