# N84: a signed header with a tab got 403

**Found by** a model tester of the clients.

**Symptom.** boto3 got SignatureDoesNotMatch for metadata with a tab.

**Cause.** botocore signs a tab as a space, and the gateway folded only spaces.

**Fix.** A signature that does not match is checked again with tabs folded. No cost for other requests.

**Test.** `TestAPI/header_with_a_tab`.
