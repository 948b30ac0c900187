# N105: a compressor that outlived its script was killed

**Found by** a model tester of the fix of K11.

**Symptom.** `bash -c 'cat > >(xz)'` succeeded with a truncated output.

**Cause.** The runner kills a decompressor whose monitor a signal has ended, and took every orphan among these programs for one. But a monitor executes a
compressor or a `-t` in place, and that is an orphan as soon as its script ends.

**Fix.** A monitor puts its process ID into its child's environment, and the runner kills only a child whose parent is no longer that process. Removing the
kill was rejected: after `kill -9 $!` the decompressor would write on, or block until the timeout. No cost.

The runner's other kills were read for the same fault. Each follows a limit or a failed stage, which fail the task, or precedes a rerun.

**Test.** `TestCompressorThatOutlivesItsScriptFinishes`.
