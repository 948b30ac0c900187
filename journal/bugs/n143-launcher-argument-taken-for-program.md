# N143: a launcher's argument was taken for its program

**Found by** a model tester of the fix of N112.

**Symptom.** `nice ./STAR --prefix test && ...` passed although the tool failed, and `ionice -c idle grep -q X && ...` failed.

**Cause.** The program was guessed from the spelling of the words.

**Fix.** Each launcher's options and operands are skipped by its own syntax. Cost: after a word with an expansion, as in `env A=$x grep`, the program is unknown and no predicate.

**Test.** `TestLauncherKeepsAPredicate`.
