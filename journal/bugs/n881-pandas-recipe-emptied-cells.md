# N881: the manual's pandas recipe emptied NA

**Found by** a model tester of the clients.

**Symptom.** With `read_csv(FILE, dtype=str)`, the influenza segment `NA` became an empty variable.

**Cause.** pandas reads `NA`, `None` and `null` as missing, and `007` as a number, before the client sees the table.

**Fix.** The recipe has `keep_default_na=False`. The client cannot repair a table that was read otherwise: refusing missing cells would reject every sheet with an optional column, which the manual allows.

**Test.** `test_manual_reads_a_sheet_as_written` runs the manual's line.
