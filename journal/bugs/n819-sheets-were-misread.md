# N819 to N823, N865, N883: sheets and lists were misread

**Found by** model testers of field reports and of the clients. Except for N865, each job succeeded.

| ID | Symptom | Now | To say that it is meant |
| --- | --- | --- | --- |
| N819 | The empty cells below merged ones formed one group | Refused | Give each row a value |
| N820 | Two ditto marks made one cell of three rows | Refused if the cell's first and last lines would each complete a row | Quote the header |
| N821 | `s1` and `s1 ` were two groups | Padding outside quotes is dropped, and values that still look alike are refused | Make them differ visibly |
| N822 | A row with `#` ran | Refused, also in a list | Quote the cell |
| N823 | `chr2 ` in a list selected no variants | Dropped in a file; refused in an argument or through the API | A quoted cell of `--tasks` |
| N865 | A workbook was "not UTF-8" | Named | |
| N883 | A second header, or the header below a one-word title, ran as a row | Refused | Rename the column; move the row |

**Cause.** The reader followed RFC 4180, and people do not.

Refusing all padded cells would reject a sheet for a column of notes that no command reads, so padding is dropped. Skipping `#` rows would silently lose a sample named `#12`, so they are refused.
The check of a title looks at the commands' text, but only to refuse. It misses a title above one column of text that only a script reads.

The Python client quoted every cell, which declares it exact. It still does for mappings. A DataFrame has usually been read from a sheet, so it is now quoted as a spreadsheet would, and the service's rules apply.

Of 105 generated variants of two sheets and a list, none was misread without a message. A row of totals is an ordinary row, and runs. The run showed that a title's refusal did not name the title, and that a list's padding was refused while a sheet's was dropped; both are changed.

**Cost.** A sheet is parsed once more for each column with groups, and twice if a value is not normalized. A row that had padding is a new row for `--reuse`.

**Tests.** `TestBadSheetsAreRejectedByLine`, `TestSheetsAreReadAsSpreadsheetsSaveThem`, those of `values_test.go`, `TestGroups`, `TestToolsAndAssets`, and `test_mappings_are_exact_and_data_frames_follow_the_rules_of_sheets`.
