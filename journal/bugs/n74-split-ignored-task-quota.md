# N74: `--split` ignored the task quota

**Found by** a model tester of the life of a job.

**Symptom.** A user with `--tasks 1` ran 12 commands at once.

**Cause.** Pieces took idle slots without the scheduler's budget.

**Fix.** Under a quota, the assignment says how many pieces the attempt may run at once: its task's share of the budget. The budget is charged that many until the attempt ends.

**Cost.** Under a quota, an attempt does not grow when other attempts end.

**Test.** `TestSplitStaysWithinTheTaskQuota`.
