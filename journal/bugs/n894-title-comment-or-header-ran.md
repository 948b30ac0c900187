# N894: some titles, comments and second headers still ran as rows

**Found by** a model tester of the fix for [N822](n822-commented-row-ran.md).

**Symptom.** Jobs succeeded with extra or wrong tasks for a title that is part of the command (`genes`, `genes.txt`), a comment that Excel had quoted for its comma, and a second header in another case or order.

**Cause.** The title was sought as a substring, any quotes made `#` a value, and headers were compared exactly.

**Fix.** Both names are sought as variables. Quotes that a cell needs anyway declare nothing, unless the header is quoted too. Headers are compared as sets without case, unless every name is one letter.

**Open (N980).** See [its file](n980-title-above-a-column-of-a-script.md).

**Cost.** A row whose values are the header's names is refused.

**Test.** `TestBadSheetsAreRejectedByLine`, `TestTitleOfOneWordIsRejected`, `TestRowsThatResembleHeadersOrCommentsAreKept`.
