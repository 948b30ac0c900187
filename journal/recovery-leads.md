# Three suspicions about leaders and rollbacks

Each came from a model tester's notes, without a reproduction.

## No leader after a crash with stalled disks

Once, the control group had no leader two minutes after every metadata node had been killed while its disk was stalled. It was not reproduced, and its logs are gone.

| Attempt, in package consensus | Result |
| --- | --- |
| Under load, the five logs stall one after another within 6 s. All nodes crash, and keep none, half or all of their unsynced data | A leader and no stale read in 40 of 40 runs |
| The voters' logs stall during a replica's move, and a learner's does not | A leader in one run |

The second tested a guess: voters whose probes find a learner's longer log vote for no other. A probe ends once the voters have answered, and is repeated without a leader, so that does not last with five voters.
With one or two it can, which is [N1051](bugs/n1051-rollback-leaves-a-group-without-a-leader.md), and `admin restore` now recognizes it. A replica whose disk is still stalled does not campaign, by design.

## Leaders that move back and forth near a cut

Each cut lasted 40 s, on real processes with five groups and one writer. The cut node's replicas were rebuilt elsewhere after 30 s.

| Cut | Elections | Most in one group | Failed PUTs |
| --- | --- | --- | --- |
| A metadata node and the other site | 8 | 3 | 0 |
| Only its packets to that site | 10 | 5 | 0 |
| Only that site's packets to it | 5 | 4 | 0 |
| The node and both other sites | 8 | 4 | 0 |
| One node of each site and the other site | 9 | 5 | 2, in the first 6 s |
| The two data sites | 0 | 0 | All, as promised |

The elections came within 10 s of the cut, and within 3 s of the rebuild's start, and none in between. At each, a leadership sometimes went to a replica, came back at once, and went again 2 s later.
That fits two nodes whose maps or liveness tables differ for a moment, and so rank the voters differently. The backoff of transfers bounds it.
A new leader could wait a second before it balances. That was not built, since no write failed for it and it delays every handover from a slow node.

## A backup that ends during a rollback's upload

By reading: the fences follow the upload. A backup that finishes before them releases the one that is being uploaded, and the bytes that only that one lists are collected.
The result is that of a backup which finished just before the command: the rollback takes place, exits with 1 if objects are unreadable, and salvages the later writes.
A backup that has not finished by then fails, at the fences or because the restored shards lack it. Fences before the upload would close the gap, and stop all writes for the minutes of the upload.
