# N945: a script of the host that a task started through its own link was not compared

- **Found by** a model tester of the fixes to the sandbox.
- **Symptom.** After `ln -s TOOL_DIRECTORY/bin/script tool; ./tool`, an update of the script during the job gave a success with outputs of both versions.
- **Cause.** `recordExec` tested whether the executed path was the host's before it resolved links, so it recorded only the interpreter.
- **Fix.** It resolves a path in a task's directories first. A script without `#!` is never loaded by `execve`, so it remains part of N927.
- **Test.** `TestEachUsedProgramOfTheHostIsReported`.
