# One cgroup for the tasks of a machine

## Problem

A machine with several disks runs one `mobula@` unit for each. CPU weights count only among siblings, so a task's minimum weight
protected its own node alone: it took 43% of a core from another unit's busy process, against 2% within its own unit.

## Options

| Option | Outcome |
| --- | --- |
| A high `CPUWeight` on gateway and metadata units | The earlier advice. It does nothing among storage units, which all have tasks. |
| `SCHED_IDLE` for tasks | It orders threads within a cgroup; the unit still competes with its full weight. Reasoned. |
| The node lowers its own unit's weight while tasks run | That lowers the node's too, and the file belongs to systemd. Reasoned. |
| A sibling unit of weight 1 for all tasks | Built: `mobula-tasks.service`. One `MemoryMax` there also protects the nodes if `--nodes-per-machine` is forgotten. |

Moving a process between two units needs write access to `cgroup.procs` of their slice, which the tasks' unit grants at its start. A node looks for that sibling and
otherwise uses its own cgroup, so there is no flag. Stopping a node no longer has systemd kill its tasks, but they die with the node anyway.

## Evidence

Debian 13 (Linux 6.12, cgroup v2, AppArmor) under QEMU's software emulation, five units from the package, on an overloaded host. A task and a busy process in another node's unit were pinned to one core for 10 s, one run each:

| Tasks in | Task, ticks | Other unit, ticks | Task's share |
| --- | --- | --- | --- |
| Their node's unit | 128 | 653 | 16% |
| `mobula-tasks.service` | 19 | 646 | 3% |

Also tried there: the memory limit, also with a hidden failure and after `daemon-reload`; the disk, time and CPU limits; `--init`; `zcat | grep -c` with a reduce over 300 inputs;
a restart of one storage node and a SIGKILL of the other during a job; a restart of the tasks' unit; and a stop, which left no process. With `MemoryMax` below a task's need,
its attempts were discarded as faults of the machine. The package loaded the AppArmor profile, and nodes and tasks ran under it.

A wrong guess: a memory hog that ran for two minutes looked like a hang at the limit. It was far below its limit, and starved, because emulated idle nodes used every core.

No emulated stage runs in under 100 ms, so the sandbox's tests were built with a higher bound for persistent processes and the interpreter. As an ordinary user in a delegated
cgroup, 62 of them pass and none fails; Java's and seven slow ones were left out. An earlier run found one real fault: a tool directory below `/var/tmp` was mounted through a link that led to the host's `/tmp`, and tasks ran the system's programs instead.
