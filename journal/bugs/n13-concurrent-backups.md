# N13: a failed backup deleted a concurrent one's files

**Found by** a model tester of the operator's tools.

**Symptom.** Of two `admin backup` commands with one directory, one exited with 0, and only `backup.json` remained.

**Cause.** Both found the directory empty. The one that then failed to create a file removed the files of every group.

**Fix.** A backup first creates the file `incomplete` exclusively, then checks that the directory has nothing else, and removes the file at its end. No cost.

**Test.** `TestSecondBackupIntoOneDirectoryLeavesTheFirstComplete`.
