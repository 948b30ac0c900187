# K17: --split took a first row of text for a header

**Found by** a model review of the known bugs.

**Symptom.** A table of text without a header had its first row in every piece, and the job succeeded with a wrong count.

**Cause.** The first record was the header unless the content showed a sign against it, and such a table [shows none](../split.md#tables-without-numbers).

**Fix.** The content must now show a sign for it: a column with a name in the first record, a number in the second, and no text in the next 31. `NA`, `<LOD` and their like are no names.
Requiring a flag for every table would also stop the usual table of counts, which is not ambiguous.

**Cost.** A table of text with a header needs `--header-lines 1`. A table without a header still passes if its first row has no number at all, and an unknown word in a column that is numeric in the next 32 rows.

**Tests.** `TestAmbiguousTableHeaderMustBeDeclared`, `TestSplitWithADeclaredFormat`.
