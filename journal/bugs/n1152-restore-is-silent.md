# N1152: a restore was silent for 108 s

**Found by** a model tester of the operator's tools. A model developer reproduced it on real processes.

**Symptom.** A metadata node was killed 0.15 s after it had begun to install a backup. `admin restore DIRECTORY` printed nothing for 108 s, and then rightly named that node and exited with 1.

**Cause.** That node is the only voter of the new epoch, so the gateway waits for it until the request's timeout of 100 s. The plan is printed only with the reply.

**Fix.** Every change of the topology prints a notice on stderr every 20 s, which says to look for a stopped metadata node.
The wait itself stays. A node that restarts within it lets the restore succeed, and an earlier failure would leave more rollbacks interrupted.

**Test.** `TestSlowChangePrintsNotices`.
