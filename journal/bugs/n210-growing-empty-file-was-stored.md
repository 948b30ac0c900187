# N210: `cp` stored the start of a file that was empty when it began

**Found by** a model tester of the clients, as a lead.

**Symptom.** A file whose writer had only created it was stored as far as it had grown, with status 0. Any other modified file fails.

**Cause.** A file without a size is read as a stream, for the sake of `/proc`, and streams had no check.

**Fix.** The upload fails if such a file has a size at its end. It costs one `fstat` for each empty file.

**Test.** `TestObjectCommands/file_that_reports_no_size`.
