# N40: the interpreter rewound stdin

**Found by** a model tester of single tasks.

**Symptom.** `header=$(zcat | head -1); wc -c` printed the size in interpreted tasks, and 0 in bash.

**Cause.** A file with an unknown offset was presented from its start, and only a moved offset voided the run. `wc -c` moves none.

**Fix.** Giving such a file to any process voids the run. Cost: after `zcat | head` on over 32 KiB, a command that starts another program on the same stdin runs
in bash.

**Test.** `TestInterpreterRefusesWhatItCannotReproduce`.
