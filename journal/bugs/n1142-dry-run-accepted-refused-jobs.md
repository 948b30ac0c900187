# N1142: a dry run accepted what the submission refuses

**Found by** a model tester of the clients.

**Symptom.** `--dry-run` succeeded with an unknown `--after` job, and with a local asset that has the name of another asset.

**Cause.** Only the path that queues a job looked up its predecessors. Only the gateway compared the names of assets, and a dry run sends it no local ones.

**Fix.** The dry run shares the lookup. The CLI compares the names first, which also spares a refused submission its uploads.

**Not changed.** A sheet's title that only a local script reveals still passes a dry run, as [the manual](../../docs/jobs.md) says. The gateway reads the scripts, so a dry run would have to upload them.

**Test.** `TestJobCommands`, "a dry run refuses what the submission does".
