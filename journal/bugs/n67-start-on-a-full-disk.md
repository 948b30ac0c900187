# N67: a node that started on a full disk never ran tasks

**Found by** a model tester of the stored bytes.

**Symptom.** 70 s after space had returned, the status still said that no sandbox could be built.

**Cause.** The node set up its sandboxes once, at its start.

**Fix.** It retries at intervals from 1 s to 30 s, whatever the error, then starts its task agent and registers its resources.

**Cost.** A node that can never build a sandbox tries twice a minute.

**Test.** `TestNodeRunsTasksOnceItCanBuildASandbox`.
