# N225: a launcher skips a tool whose interpreter is not mounted (open)

**Found by** a model tester of the fix of N215. Version 2 has it too.

**Symptom.** `timeout 10 rev` succeeds with the system's `rev` if the tool's script names an interpreter outside the sandbox. A direct call fails with status 127.

**Cause.** `execve` returns ENOENT for the interpreter, so `execvp` continues along `PATH`. The node's check tests only the script's permissions.

**Not fixed.** No attempt was made. `checkToolPrograms` could also test the `#!` line and the ELF loader. That stops a node's tasks, so it needs a trial on real environments first.

**Test.** `TestKnownBugLauncherSkipsAToolWithoutItsInterpreter`.
