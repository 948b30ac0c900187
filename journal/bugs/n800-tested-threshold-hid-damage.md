# N800: a tested threshold hid a truncated BAM

**Found by** a model tester of single tasks.

**Symptom.** `if samtools view -c f | awk '{exit $1 < 15000}'; then echo PASS; else echo LOW; fi` succeeded with LOW for a BAM that ends after a block.
So did that pipeline in a tested script, and `cat f | { samtools view -c; other || true; }`.

**Cause.** A tested failure excused every stage of its pipeline by position, every process below the stage, and whatever wrote to any pipe that it held.

**Fix.** The rule by position is gone. A reader is excused if it has failed itself within a tested stage, or if it only copies bytes, as `cat` does, into a pipe whose readers are all excused.
The pipes are noted at each `execve`, since programs close stdin before they exit.

**Cost.** A tested script that finds damage by a message of a program that exits with 0 now fails its task.

**Tests.** `TestUnrelatedTestHidesNoDamage`, `TestCommandThatTestsTheDamageKeepsItsOutcome`, `TestVerdictsMatchTheSuccessRule`.
