# N71: one failing file cancelled the rest of `cp -r`

**Found by** a model tester of the clients.

**Symptom.** One key outside the user's grant, or one damaged object, ended the copy, and the message did not mention the other files.

**Cause.** `AccessDenied` and every 503 counted as failures of the whole transfer.

**Fix.** Both are failures of one file now. An error that does end the transfer says that files remain.

**Cost.** A user without any permission gets one message for each file.

**Test.** `TestOneDeniedKeyDoesNotStandForTheOthers`.
