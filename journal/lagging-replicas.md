# A replica that cannot keep up

## Problem

Three clusters of six 4-core servers and a 2-core witness took 15,000 PUTs a second for ten minutes, with 90% deleted after 30 s (commit 50f335b5). One witness kept up, and its cluster had a p99 of 292 ms.
The other two ran out of CPU. One of those clusters fell to 8,600 writes a second with a p99 of 7 to 10 s for 90 s. The other had about 100 elections a minute until five minutes after the writes had ended.

The first guess was a storm of snapshots, because the witnesses logged 25 and 16 of them and the servers sent 60 MB/s. The machines' counters refute it:

| | First cluster | Second cluster |
| --- | --- | --- |
| The witness receives, before | 2 to 3 MB/s | 2 to 3 MB/s |
| It starts to receive 100 to 160 MB/s | Minute 5.5 | Minute 7.2 |
| The writes' p99 rises to seconds and their rate falls | Not recorded | Minute 7 to 7.5 |
| The first snapshot is installed | Minute 8 | Minute 10 |

## Refused appends

A follower whose backlog is full dropped appends without an answer. The library takes that for a loss, and sends 1 MiB again after each heartbeat response: 160 MB/s for 16 shards.
Each time the follower accepted one, the leader sent its whole window of 16 MiB, and most of that was dropped too. Decrypting and decoding it took the CPU that the witness lacked.
Each leader encoded it in its Raft loop, which made the loop late and the host [slow](slow-hosts.md), and its successor inherited the traffic.

| Option | Verdict (reasoned, except the last) |
| --- | --- |
| A smaller `MaxInflightBytes` | It limits healthy followers too, and the probes remain |
| The follower withholds heartbeat responses | They carry the quorum check and the reads |
| The follower reports only that it is full | It ends the probes, but each accepted one still releases 16 MiB |
| Every follower always reports a window | A command above the window would delay the next one by a heartbeat |
| A follower that has lagged or refused reports its room, and the leader drops what exceeds it before encoding | Chosen. To Raft it is the same lost message as before |

`TestLeaderDoesNotRepeatAppendsThatAReplicaRefuses` writes 34 MB past a stalled witness, which then catches up slowly. In three runs each, with a stall of 3 s, the witness refused 337, 321 and 378 MB before, and 1.0, 1.8 and 1.5 MB after.
`raft_refused_entry_bytes` counts them.
