# Workers

## The problem

A Python task that imports numpy is 99% start-up, so a job of small inputs ran no faster than `xargs`. Persistent processes cannot help: they restart a program from a snapshot before its constructors, and Python forks, loads libraries and starts threads. `--worker` lets the program keep its state, and the sandbox must then keep tasks apart without a process boundary.

## One execution for the worker's life

| Design | Why, or why not |
| --- | --- |
| A resident, like a persistent process | It is not traced, so it may not fork, and no crash of a child would be seen |
| New calls of the driver to start and to finish a command | It repeats the choice between a plain pipeline and bash, and the messages of each |
| **An ordinary execution whose `Wait` serves requests** | Chosen. Bash's checks, tracing, limits and the cleanup are those of any task. The driver gained two methods |

## What keeps tasks apart

- **Paths.** The first plan was one symbolic link for each task, to the usual `/input` and `/output`. A thread that had resolved its path, or changed into the directory, would then write into the next task's output. So each task has a real output directory, and `/output` is read-only. The input kept the link, because a cache by path would otherwise answer for the wrong file. That failed once a worker resolved the link ([N796](bugs/n796-worker-files-outlived-their-task.md)), so the input now has a real directory too. It gets a new inode, unlike the input of other short tasks, which a kept descriptor would follow.
- **Open outputs.** A scan of `/proc/*/fd` costs a call for each descriptor, and misses mappings and descriptors in transit. The kernel refuses a read lease while anything can write to a file, in one call. The seccomp filter forbids leases, and admits the runner's by the key of its ptrace calls.
- **Named files.** The node walks a finished task's output directory, perhaps as root, which is safe only if nothing changes it. Stopping the worker costs a ptrace round for each thread. The runner instead moves each file into new directories that the worker cannot reach.
- **Whose line is it?** A line that follows an answer may arrive during the next task. Asking whether the next line is still unread loses the race against the worker's `read`. Running the task again in a new worker costs a second start for each stray line. An edge-triggered epoll instance on both pipes, on which nothing waits, lists their events in order, for two calls a task.
- **Leaks.** A limit that a used worker exceeds may be the sum of earlier tasks. The task runs again in a new worker, so its result depends on itself alone. One that is too large by itself runs twice.
- **Damaged inputs.** The filter that shows reads stops each `close` and `lseek`, and cannot be added to a running process or removed. Always having it would cost about as much as a short task. `PTRACE_SYSCALL` on demand would stop every call twice. So a worker is replaced to gain the filter, and again when the stops have cost as much as a start.
- **An answer that is not flushed** would wait for the timeout, by default a day. `PYTHONUNBUFFERED` helps one language and doubles its writes. The runner closes stdin when all threads are blocked and one reads it. A wrong finding costs a start and fails nothing.

## How many to start

A node sees only a quarter of a second of a job's queue. So it starts four workers, and more once the queue's work or the job's age on the node exceeds a start. This is the rule of ski rental: it loses at most about one start's time.
The bound is in admission. Waiting for a sandbox instead would hold a core's charge, and look like a straggler.

A failure before the first line is read cannot depend on the input, so a node gives up after a few. A worker that reads each task and then dies is started for each, at the cost of `--map`: its inputs could be the cause.

## What went wrong

The first run on a cluster had three cores, which a write load saturated. After ten minutes 2,108 of 20,000 tasks had ended, and new workers were still starting. Three causes of restarts were found:

- A starting worker's task looks like a straggler and runs elsewhere, and the revocation killed the worker. A revoked task now keeps its worker for two starts' time. This one was found by reading the code.
- 115 workers were taken for ones that do not flush. The starved runner made two checks without reading the answer that was waiting.
- A task of a batch was void after 1 s, which a starved one exceeds. The bound is now 5 s.

In that state few tasks were short enough for batches. A profile of the runner had 39% in ext4's search for a free inode, for each task's directory, file and disk probe, and 8% in listing `/proc`. Short tasks now keep their outputs on a tmpfs also when they run alone, the probe creates no file for them, and the list of processes is kept until the tracer reports an event.

## Figures

`mobula bench job --command python --prefix ENVIRONMENT --write-rate 0 --costs`, with numpy from conda-forge as an image.

200,000 inputs on a quiet 32-core AMD EPYC guest, three runs, before the last change above: 90% of the results after 7.7 to 8.7 s, and 99% after 8.5 and 9.2 s in the two runs that kept that figure. The first 1% took 1.0 to 1.2 s.

| CPU time for each task | µs |
| --- | --- |
| The worker, with its starts | 631 to 682 |
| The runner, with the decoding of gzip inputs for their check | 293 to 317 |
| The storage node | 110 to 124 |
| Metadata | 102 to 117 |
| The whole machine | 1,182 to 1,294 |

So the program has 53% of the machine, which is the job's limit while its cores are busy. The runner is the next bottleneck. A check of its limits reads the worker's `/proc/PID/maps`, a tenth of its time in the profile, and each gzip input is decoded twice.

Three runs beside the write load and with `--xargs 32` hit a limit of 80 s and gave no figure, so the quiet machine has no baseline. The cause was not established; the baseline first downloads all 200,000 inputs.

10,000 inputs on three cores at a load average of 160, after that change: 510 to 563 tasks a second, `xargs -P3` with a process for each file 7.1, and three processes that loop 3,240. That is 72 to 80 times the first and a sixth of the second, and decides nothing: tasks have idle priority, the baselines do not, and the cluster's 20 processes shared the cores.
The runner took 688 to 865 µs a task there, and 829 to 1,912 µs before the change, in runs that were not alternated and had other inputs and the host's Python.

## Beside the writes

A profile of the whole quiet machine, 200,000 inputs in 11.4 and 12.2 s. The write load takes 8 of the 32 cores, and 2 stay idle. Of the job's 250 CPU seconds the workers have 150 to 160, the runners 73 and the storage nodes about 22, of which 9 verify the image.
The looping processes need 102, and have all cores. A third of their rate allows the job 212.

| Change | 100,000 inputs, two runs each on one cluster |
| --- | --- |
| No JSON codec for a usual line and answer; `/proc/PID/maps` once a second | 6.3 and 6.6 s. The runners take 333 µs a task, and took 373 in the profile above |
| The same, with the worker and its runner pinned to one core for each batch | 7.1 and 8.0 s, and a third more idle time. Removed by the commit "Remove the pinning of workers" |
| The same, with half as many workers | 6.3 and 6.9 s: 7% less CPU time, and as much more idle |

The maps were not read for each task, as I had assumed, but at each check of the limits. They cost 0.9 ms with numpy's libraries.
The second decoding is a ninth of the runner. It cannot be dropped, since a worker may stop before the damage or ignore it, and it takes a third of the time of Python's own.
The rest is about 25 calls that create and remove a task's four inodes, each with cold caches. Reusing the input's inode behind a write lease would save about 2% of the job (estimated), and end the rule that no two tasks share one. It was not built.
