# Several tasks in one request to the runner

## Problem

With filters, a task of the main job was about 110 µs of work, and cost the node 119 µs and the runner 186 on a 32-vCPU guest. The rest was one request and one reply:
each woke an idle vCPU, and the reply also woke Go's poller and a second thread. The node made 1.4 context switches a task, and 16% of the cores were idle.

## Options

| Option | |
| --- | --- |
| Send the next task while one runs | The runner stays awake, but each reply still wakes the node (reasoned) |
| Let several attempts' goroutines share a sandbox | A goroutine and its wake-up for each task remain, and a cancelled attempt kills its neighbors (reasoned) |
| **One attempt computes the results of the next queued ones** | They return to the queue with their results, so admission, quotas, revocation and reports are unchanged |

A batch yields only plain successes. A task that fails, leaves named files, prints over 1 MiB or runs for 1 s is void and runs again alone, and the
job's next 64 tasks start alone too. So no error path exists twice. A batch is what should take 20 ms, so tasks of 10 ms or more never join one.

## What it gains

`bench job --inputs 40000 --write-rate 0 --storage-nodes 1 --runs 3 --costs`, the whole cluster on eight cores:

| | Job, s | Node, µs a task | Runner, µs a task | Node's context switches a task |
| --- | --- | --- | --- | --- |
| One task a request | 2.34, 2.03, 1.96 | 90, 74, 72 | 164, 149, 148 | 1.3 |
| Batches | 1.67, 1.46, 1.62 | 40, 39, 38 | 138, 123, 129 | 0.24 |

The main job beside its 1,500 writes a second on a 32-vCPU guest: three alternating clusters with two jobs each. The host took about 8% of the CPU time from the first row's runs, and 3% from the second's.

| | Job, s | Write p99, ms | Node, with the writes, µs a task | Runner |
| --- | --- | --- | --- | --- |
| One task a request | 7.0, 6.3, 5.8, 5.5, 5.4, 5.1 | 49 to 58, once 83 | 171 to 219 | 220 to 283 |
| Batches | 3.0, 2.9, 2.9, 2.6, 3.2, 2.9 | 53 to 60 | 66 to 81 | 158 to 178 |

## What went wrong

Without cgroups, the node discards a successful task whose stderr shows a kill during a shortage of memory. It did not look into a batch's replies, which reading the code found. Such a task is now declined.

## Other jobs

On four cores, before and after filters, the larger interpreter and batches; one run each unless noted.

| | Before | After |
| --- | --- | --- |
| 10 inputs behind another user's 100 ms tasks, p50 in ms | 162 | 125 |
| 100 users' awk jobs of 300 inputs, 4 at a time; all at once, s | 28; 32 | 27; 31 |
| `busy-node --tasks 100`, p99 of a PUT in ms, three runs | 40, 34, 52 | 57, 36, 47 |
| Until a killed node's tasks run again, s, two runs | 2.05, 2.06 | 2.04, 2.06 |

The small jobs gain little: the clients and the jobs' metadata take over half of those cores. A new cluster's first job reached 1% as soon as its later ones, after 0.25 s.
