# N291: `rm -r --glob` expanded the braces of a stored directory

**Found by** a model tester of the clients.

**Symptom.** With `run1/`, `run2/` and `run{1,2}/` stored, `rm -r --glob 's3://runs/run{1,2}'` deleted the first two, although `ls` of that text lists only the third.

**Cause.** For a text without a wildcard, the rule that stored names come first looked for a key, and not for a directory.

**Fix.** A caller that takes directories looks for that too, as it already did for a text with a wildcard.

**Cost.** One listing for each such argument.

**Test.** `stored directory without its slash` in `TestGlobsAndCopies`.
