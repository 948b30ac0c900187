# N79: `--asset LINK/../ref` uploaded files of another directory

**Found by** a model tester of the clients.

**Symptom.** The names came from the directory that the kernel resolves, and the content from another one.

**Cause.** `filepath.Join` removes `LINK/..` without following the link.

**Fix.** The path is extended without cleaning. No cost.

**Test.** `TestAssetsAreTheNamedFilesAndAreInspected`.
