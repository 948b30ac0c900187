# N336: a runner blocked in its traceback

**Found by** a model tester of resource limits.

**Symptom.** After a runner had run out of threads or address space, its tasks hung beyond `--timeout`, and so could the node's other jobs.

**Cause.** Go's traceback filled the runner's stderr socket, which the node reads only after the exit.

**Fix.** That socket is nonblocking. Cost: the end of a long traceback is lost; the node keeps only its start anyway.

**Test.** `TestRunnerStderrIsNonblocking`.
