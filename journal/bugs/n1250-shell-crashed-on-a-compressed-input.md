# N1250: a shell crashed its runner on a compressed input

**Found by** a model tester of the clients. Version 4 has it too.

**Symptom.** `mobula shell` failed with `the sandbox's runner process ended` for a gzip or BAM input of 256 KiB to 1 MiB.

**Cause.** The runner asked the fast path whether the command would stream that input. A shell has no command, so that followed a nil pointer.

**Fix.** A shell does not ask. No cost.

**Test.** `TestShellOpensOnAGzipInputThatATaskWouldStream`.
