# N1173: pandas shifted the columns of a sheet

**Found by** a model tester of the clients.

**Symptom.** The rows of a sheet ended in a separator, and its header did not. With the manual's recipe `$tumor` named the normal's object, and the job succeeded. The CLI refuses that sheet.

**Cause.** `read_csv` makes an unnamed index of the first cells if the first row is longer than the header. The client dropped every unnamed index as row numbers.

**Fix.** Only an unnamed index of integers is dropped, and any other is refused. With the recipe's `dtype=str` the shifted cells are strings even if they are digits. This also refuses a title above a header of several columns.
`each` had the same kind of fault: it iterated over a DataFrame's column names, and over bytes as integers.

**Rejected.** `index_col=False` in the recipe drops the surplus cells with only a warning, which cuts a value that has an unquoted comma. Accepting only the default `RangeIndex` refuses every selection of rows.

**Limit.** Without `dtype=str`, a shifted column of integers cannot be told from row numbers, and `to_dict("records")` drops the index before the client sees it. The manual's recipe has neither.

**Cost.** A DataFrame with unnamed labels needs `reset_index(drop=True)`.

**Test.** `test_sheet_with_rows_longer_than_its_header_is_refused`.
