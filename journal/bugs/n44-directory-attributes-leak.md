# N44: a directory's extended attributes reached the next task

**Found by** a model tester of single tasks.

**Symptom.** Attributes set on `/work`, `/tmp` or `/output` were there in the sandbox's later tasks.

**Cause.** The reset looked only at the mode and the entries.

**Fix.** It also removes user attributes and ACLs. Inode flags could leak in the same way, so seccomp refuses to set them. Cost: four system calls after a task
that started a process.

**Test.** `TestDirectoryAttributesEndWithTheTask`.
