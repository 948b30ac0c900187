# N278: `ToolMismatch` missed five ways to name a file

**Found by** a model tester of the fix of [N245](n245-tool-mismatch-missed-environments.md).

**Symptom.** Jobs succeeded with two versions of a file in a tool directory.

**Cause.** The search skipped a directory below a variable, libraries in named directories, data files without an extension or with a program's name, and paths with `@`.

**Fix.** It covers them.

**Tests.** `TestToolMismatchCoversUnusualNames` and `TestToolFilesIncludeSharedLibraries`.
