# N811: a job started with part of an expiring asset

**Found by** a model tester of the clients.

**Symptom.** A job of the Python client succeeded with 430 of a directory's 501 files.

**Cause.** The client skipped stored files of any age, and the expiry was deleting them. The service could not know what the directory should hold.

**Fix.** Python renews a file after 3 days, as the command line does. Both store a directory as `assets/SHA256/N-files/NAME/`, and the service rejects another count than N.
The renewal alone depends on the client's clock. A field in the request would be refused by gateways of version 4 during an upgrade, and would be lost when a user copies the URL from a status. The key has neither fault.

**Cost.** Each directory is uploaded once more. Results are still reused, because assets count by name and content.

**Tests.** `TestToolsAndAssets`, `test_asset_directory_is_renewed_and_must_be_whole`.
