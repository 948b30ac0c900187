# N780: moves to a directory's name replaced each other

**Found by** a model tester of field reports.

**Symptom.** Five times `mv URL s3://lab/archive` left one object, `archive`, beside the directory `archive/`.

**Cause.** A destination without a slash is a key, whereas mv(1) looks for a directory.

**Fix.** The move is refused while `KEY/` has objects. Moving into the directory instead would make a key's meaning depend on other keys. `cp` keeps its source, and is unchanged.

**Cost.** One listing for a single move to a key.

**Test.** `TestMoveAndDryRuns`.
