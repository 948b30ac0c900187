# N123: `mobula shell` crashed its runner

**Found by** `TestShellWithPipes`, after the second fix of K11.

**Symptom.** A shell that exited 0 ended with "the sandbox's runner process ended".

**Cause.** The check of status 141 read the plan of the command, and a shell has none. The sandbox's own tests ran no shell.

**Fix.** A shell's status is judged before that. No cost.

**Test.** `TestShellIsTheFirstTaskOfItsSandbox`.
