# N851: the runner's sort exceeded the memory limit

**Found by** a model tester of single tasks.

**Symptom.** `zcat | sort | sort -r | python3 lookup.py` failed with `--memory 512MiB`, and succeeded with 500 MiB, where the real sort runs.

**Cause.** The stream takes up to 70 MiB instead of 10, and no rerun followed an OOM kill.

**Fix.** Such a task runs again without streams.

**Cost.** A task with that stream that really exceeds its limit runs twice.

**Test.** `TestTaskFitsInTheMemoryThatTheRealSortNeeds`.
