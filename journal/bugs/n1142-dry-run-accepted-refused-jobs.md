# N1142: a dry run accepted what the submission refuses

**Found by** a model tester of the clients.

**Symptom.** `--dry-run` succeeded with an unknown `--after` job, and with a local asset that has the name of another asset.

**Cause.** Only the path that queues a job looked up its predecessors. Only the gateway compared the names of assets, and a dry run sends it no local ones.

**Fix.** The dry run shares the lookup. The CLI compares the names first, which also spares a refused submission its uploads.

**Second fix.** A sheet's title that only a local script reveals still passed, since the gateway reads the scripts. Uploading them would let a dry run write. So the search moved to package `table`, and the CLI runs it on the local files.
Each side follows only its own scripts, so a chain from a stored script to a local one, or the reverse, is seen only by the submission.

**Tests.** `TestJobCommands`, "a dry run refuses what the submission does" and "a dry run finds a sheet's title through local scripts". Both fail with their fixes reverted, and so does that of [N1141](n1141-stale-index-outside-a-sidecar.md).
