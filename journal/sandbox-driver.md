# The sandbox, its driver and the fast paths

**Problem.** One type in `sandbox` held the mounts and limits, bash's rules, the interpreter, the filters and the persistent processes, so a change to any of them read the state of all.

**Layout.** `sandbox` starts, limits and observes processes through `Execution`, and imports no shell code. `command` is its driver: it calls `fastpath.Engine.Run`, runs bash if that declines, and turns the statuses and the checker's findings into an outcome. The sandbox knows a persistent process only as a `Resident`, a child that outlives tasks and replies with a status.

| Option | Why not |
| --- | --- |
| The node sends argument vectors, and the runner has no driver | Filters and the interpreter decide from each stage's output, so each stage would cost a round trip, which is as much as a short task (`task-batches.md`) |
| `Config` holds the driver | The runner is another process, which starts in `init` before any `Config` exists. So the driver registers itself, and `NewManager` fails without one |
| A fast path declines only before it starts | It learns late that a program forks or prints a message. So `RequireRerun` voids the execution, and the sandbox resets the workspace |

**Cost.** None that could be measured: `zcat | grep -c X` took 0.17 ms a task before and after (`process-tracing.md`). The tests of the fast paths stay in `sandbox`, whose fixture they need.
