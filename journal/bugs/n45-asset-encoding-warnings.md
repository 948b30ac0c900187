# N45: some assets in the wrong encoding got no warning

**Found by** a model tester of jobs as researchers use them.

**Symptom.** Patterns silently missed if their file was under a stored prefix, or in UTF-16 without a byte order mark and with a character outside ASCII.

**Cause.** Prefixes were not inspected, and the test for UTF-16 accepted only ASCII.

**Fix.** Every object under a prefix is inspected, and any printable lines in UTF-16 count.

**Cost.** A submission reads the start of each such object.

**Test.** `TestAssetsAreTheNamedFilesAndAreInspected`.
