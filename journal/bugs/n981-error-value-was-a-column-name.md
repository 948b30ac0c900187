# N981: --split took a spreadsheet's error value for a column's name

**Found by** a model tester of the fix for [K17](k17-first-row-of-text-was-a-header.md).

**Symptom.** A table without a header had `#DIV/0!` in its first row, which every piece then repeated.

**Cause and fix.** `nonNamePattern` lacked Excel's `#...!` and `#NAME?`, and LibreOffice's `Err:502`. A word such as `Undetermined` cannot be told from a name, so that part of K17 stays open.

**Cost.** None.

**Test.** `TestAmbiguousTableHeaderMustBeDeclared`, `TestKnownBugFirstRowOfWordsIsTakenForAHeader`.
