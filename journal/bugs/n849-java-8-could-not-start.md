# N849: Java 8 could not start

**Found by** a model tester of single tasks.

**Symptom.** `Improperly specified VM option 'MaxRAMPercentage=75'`, which ruled out GATK 3.

**Cause and fix.** Java 8 parses that option only with a decimal point, which it now has.

**Test.** `TestJavaHeapPercentageHasADecimalPoint`; conda-forge's OpenJDK 8 ran in a task.
