# N1034: a zombie hides an unflushed answer

**Found by** a model tester of the fix of N845. Version 4 has it too.

**Symptom.** A worker with an unreaped child, as after Python's `os.popen`, that did not flush its answer made each task wait for `--timeout`.

**Cause.** A thread that is in no system call was taken for a running one, and a zombie is in none.

**Fix.** A zombie is ignored.

**Test.** `TestUnflushedAnswerOfAWorkerWithAZombieArrives`.
