# N863, N882, N885, N886: the Python client differed from the command line

**Found by** model testers of the clients.

| ID | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| N863 | An invalid certificate was a permanent error, so the next gateway was never tried | It fails only once every gateway's is invalid | `test_gateway_with_invalid_certificate_is_skipped` |
| N882 | `wait` ignored the status's hidden keys and stderr, so a count lacked inputs without a message | It reports both, as `mobula run` does | `test_wait_reports_hidden_keys_and_stderr` |
| N885 | botocore rejects AWS files with a byte order mark | It reads a private, decoded copy | `test_settings_come_from_the_profile_or_are_missing` |
| N886 | `set_index("sample", drop=False)` gave the column twice | An index that equals its column is left out | `test_named_levels_of_the_index_are_columns` |
