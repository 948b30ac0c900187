# N1249: `--header-lines` missed the header

**Found by** a model tester of the clients.

**Symptom.** With `--header-lines 1`, a table that starts with a blank line gave 2,997 of 3,000 rows, and one whose header has a quoted line break gave 842. Both jobs succeeded.

**Cause.** The flag counts physical lines, and nothing checked them. Later pieces started with only the blank line, or with an open quote.

**Fix.** The input fails if the declared lines are all blank, or end inside quotes. It also fails if they start with a blank line and the next record passes every test for a header, as with an uncounted blank line above a title.
The next model tester showed that a line of only spaces or delimiters, as a spreadsheet saves an empty row, must count as blank too.

**Option that was not taken.** Skipping blank lines, or counting records. A user who has counted the physical lines, as the refusal of an ambiguous header asks, would get the first data row in every piece.
Applying the last test without a blank line would catch an undeclared title too, but leave no declaration for a table whose first row has a word in a column of numbers.

A further tester showed that the blank row may also be `"",""`, which now counts too.

**Cost.** None in time. A table of text with an uncounted blank line above a title remains a wrong declaration that nothing can detect.

**Test.** `TestDeclaredLinesThatMissTheHeaderAreRefused`.
