# Space for jobs: the stores keep a reserve for clients

**Problem.** The scheduler limited intermediate outputs to three quarters of the free space, from counters of committed bytes. Each running task got that whole limit, so twenty slow maps took 89% of the free
space and a write got 503 ([N315](bugs/n315-running-tasks-share-no-limit.md)). It also refused outputs that fitted ([N279](bugs/n279-ended-jobs-keep-space.md)), and ignored final outputs and staged files ([K29](bugs/k29-intermediates-without-quota.md)).

| Option | Objection |
| --- | --- |
| Nodes report their outputs in progress to every scheduler | More state that is seconds old |
| A flag on every small copy, which its store checks | Small copies travel in shared batches with one placement |
| **Each chunk of a task's output names the space that it must leave** | Chosen. The store already counts bytes in progress |

The reserve is 5% of what the store can use, its stored and free bytes, since its disk may hold other files. An output does not start while all live nodes of a site report less.
That alone bounds small outputs, which may fill one node while another has room for writes. The schedulers' polling of the counters is gone. The deletion of what ended jobs keep stays, since nothing else frees it.

**Cost.** With under 5% free, only jobs with inline outputs run; version 3 had rejected a fixed reserve for that. On a half-empty site, running jobs may now leave 5% where the limit meant to leave 12%.
An oversized stdout fails after eight attempts, not the first.

**A named file that fits nowhere** waited 30 s in each of eight attempts, which a test of rows on a full disk found. Placement has tried every node by then, so its task now fails after the first wait.

**Still open.** One write or output that exceeds three quarters of the free space fails before ended jobs yield their quarter (K29).

**N324.** Tasks were checked against an estimate with undecided writes. It now has only certain bytes, as the refusal of a client's write has.
