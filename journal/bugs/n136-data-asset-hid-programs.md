# N136: a data asset hid a script's programs

**Found by** a model tester of the fix of [N125](n125-reuse-missed-named-programs.md).

**Symptom.** With an asset `barcodes` of 60,000 words, `--reuse` mixed two versions of a tool that `run.sh` named.

**Cause.** An asset without an extension counted as a script, and used up the search's 50,000 words.

**Fix.** Such assets are searched last. A job whose search reaches the limit depends on all tool directories, at the cost of fewer reused results.

**Test.** `TestReuseFindsToolsThatAreNamedIndirectly`.
