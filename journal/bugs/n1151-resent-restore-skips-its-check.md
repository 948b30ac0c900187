# N1151: a resent restore failed, and skipped its check and salvage

**Found by** a model tester of the operator's tools. A model developer reproduced it on real processes.

**Symptom.** The gateway was killed 0.1 s after a node had begun to install the backup. The client resent the request to another gateway, and `admin restore DIRECTORY` exited with 1: "no Raft group has lost metadata".
The metadata was restored, but the command neither checked the objects nor salvaged the later writes, and a joining site's scan was not restarted.

**Cause.** The request was not idempotent: its success removed its precondition.

**Fix.** A request that applies a backup succeeds without lost groups while a salvage is pending, and repeats the steps that follow the installation.
The client sends it only after a preview that had lost groups. The preview is still refused, and then names `admin salvage`.

Accepting the preview too was rejected: a rollback without `--accept-data-loss` would exit with 0 and change nothing. So a command that is typed again still exits with 1, and so does a resend that finds only some groups restored, which asks for a repetition.

**Cost.** None.

**Test.** `TestResentRestoreSucceedsAfterItWasApplied`.
