# N940: an imported function saw another PIPESTATUS

**Found by** a model developer, by reading.

**Symptom.** After `set +e; source lib.sh; a | b`, a function of that file saw one status in `PIPESTATUS`, and so missed a failure of `a`.

**Cause.** The checks restored `PIPESTATUS` only if the command's own text named it.

**Fix.** They also do in a command that imports functions and has a pipeline.

**Cost.** There, one fork for each stage of a pipeline that has a non-zero status, or that precedes a tested program.

**Test.** `TestImportedFunctionSeesTheStatusesOfAPipeline`.
