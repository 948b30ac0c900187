# N1078: slow syncs on one storage node delayed most writes

**Found by** a model tester, as a lead, and repeated by a model developer with `strace -e inject=fsync,fdatasync:delay_enter=2000000`.

**Symptom.** At 200 writes a second, with 2 s for each sync on one of a site's three storage nodes, the p50 rose from 25 to 125 ms and the p90 to 190 ms, for 10 s. On a metadata node the delay had no visible effect.

**Cause.** The cluster finds a disk slow by the median of its last eight syncs, which takes five of them. Meanwhile each write to that node waited for its hedge. The hedge used another node's turn, so the slow node got every second write.
A writer avoided a node that owed an answer only while it sent batches, from 800 writes a second on.

**Fix.** Every writer tracks the answers that it is owed, and places no first copy on a node that has owed one for the hedge delay, unless its whole site has.

On a loaded machine, whose p90 was 70 to 145 ms without the fault, it was 207 to 242 ms during those 10 s before, and is 71 to 83 ms now (one run each).

**Not built.** Naming a node after two long syncs: the syncs of two large files would do that to a healthy disk.

**Test.** `TestIdleWriterAvoidsAStalledNodeUnlessAllOfItsSiteAre`.
