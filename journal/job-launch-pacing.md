# Pacing the launches of short tasks

**Problem.** A whole-machine profile of the small-input job beside 1,500 writes a second gave the programs 34% of the CPU, the
nodes and the load generator 36% and the runners 11%; 17% was idle. Each of six nodes on one machine offered all 32 cores and ran up to two
short tasks for each, so a job built up to 384 sandboxes. In a job of 6,000 inputs their creation was about 40% of the runners' CPU.
`pivot_root` walks every thread of the machine under the task list lock, and `clone` and `wait4` were waiting for that lock.

**Options.** One run each, 30,000 inputs beside the writes, on a quiet machine. Two runs without a change took 11.4 and 9.7 s.

| Variant | Job, s |
| --- | --- |
| `--task-slots=6` | 8.3 |
| `--task-slots=12` | 9.0 |
| `--no-cgroups` | 11.3 |
| `GOMAXPROCS=4` for the nodes | 9.5 |

Fewer slots help, but would refuse `--cpu 8` and slow jobs that sleep. Choosing by the mean task duration is bistable, since
oversubscription makes tasks look long (reasoned). So only attempts younger than 100 ms count against a limit of two for each of the node's own cores.

**Each change by itself.** 20,000 inputs without writes, three interleaved rounds on a quiet machine. Each row undoes one
change. CPU is the median per task, and includes the benchmark's reading of the results.

| Variant | Job, s | Metadata, ms | Storage, ms |
| --- | --- | --- | --- |
| All changes | 4.82, 4.50, 4.24 | 0.95 | 0.62 |
| No pacing | 5.57, 6.19, 5.45 | 1.12 | 0.81 |
| Commits wait 50 ms, not 200 ms or 96 outputs | 4.69, 4.58, 4.58 | 1.10 | 0.69 |
| The runner always polls stdout | 4.43, 4.31, 4.43 | 0.93 | 0.61 |

Pacing gains 19%. Longer commit batches save 12% of the nodes' CPU, and no wall time beyond the noise.

Against the tag `baseline`, alternately, with all changes of that time including those of the write path: beside the writes
7.52, 6.69, 6.79 s became 6.06, 5.80, 5.53 s, and without them 6.18, 5.24, 5.14 s became 4.64, 4.09, 3.99 s.

**What failed.** Not polling stdout while a small task runs (commit 0fd0319) saves a wakeup, and gained nothing. It was removed.
Setting `SHELL` spares bash six page faults of 126; its time was within the noise.

**Not measured apart.** A runner starts from its package's `init`, which skips about 5 of 12 ms of initialization, and a
node keeps one runner started. For 1,000 one-core nodes, by reasoning only: reports wait 75 ms instead of 20 while a node has a
backlog, queues hold 250 ms instead of 100, and storage nodes stay connected to the metadata replicas.

**Found on the way.** A failure's code pointed into the runner's reply buffer, and the sandbox's next task could overwrite it
before the row was encoded. A test met that after the commit delay grew. Separately, the retry test had once seen two failed inputs
instead of one. It failed an input by a 2 s time limit, which a starved task can also reach. That is the likely cause, but two runs
beside busy loops on one core did not reproduce it. The test now uses a disk limit.

## Tasks that only wait

The limit of 100 ms was bistable after all, for tasks of 30 ms on six nodes that share 32 cores: the first 66 take longer than that, which admits 66 more. So on a shared machine a slot lasts for up to 1 s while the task's command has not started, or while the machine has more runnable threads than cores.
Tasks that sleep on an idle machine fill the node as before. On a busy one, tasks that sleep for less than a second now run only two to a core. The figures are in [streams](streams.md#where-a-scans-time-goes).
