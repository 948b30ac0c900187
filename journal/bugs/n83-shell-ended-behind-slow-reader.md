# N83: a shell ended when the reader of its output paused

**Found by** a model tester of the clients.

**Symptom.** `mobula shell ... | less` failed after 30 s with "the shell does not exist".

**Cause.** The client sent no request while its write blocked, so the node took it for gone.

**Fix.** `CopyOutput` sends an empty input every 10 s, which does not count as activity.

**Test.** `TestShellOutlastsABlockedWriter`, on a simulated clock.
