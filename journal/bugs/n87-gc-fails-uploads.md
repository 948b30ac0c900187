# N87: `admin gc` failed the uploads of a paused gateway

**Found by** a model tester of the core.

**Symptom.** A gateway was paused for 4 s during an upload while `admin gc` ran. The upload got 503 after its last byte.

**Cause.** `admin gc` expired the writers of every node that was not live.

**Fix.** It calls such a node, and expires its writers only if the connection is refused or closed. A silent node's writers wait for `--repair-delay`.

**Cost.** `admin gc` waits a second for silent nodes, and leaves the orphans of a machine that has lost power until that delay has passed.

**Test.** `TestCollectionExpiresAWriterOnlyIfItsProcessHasEnded`.
