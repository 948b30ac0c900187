# N80: `mobula shell` altered text that is not UTF-8

**Found by** a model tester of the clients.

**Symptom.** Such bytes in `-c` or `--env` became U+FFFD, so another command ran.

**Cause.** JSON encoding replaces them, and only job specs were checked.

**Fix.** `OpenShell` applies the same check, and fails. No cost.

**Test.** `TestShellRejectsTextThatJSONWouldAlter`.
