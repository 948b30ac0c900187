# K36: an S3 request for the bucket `_mobula` ran as an API call

**Found by** a model review of request routing.

**Symptom.** A header-signed GET, POST or JSON PUT from a client that is no known S3 client ran as a call, with the signer's own rights.

**Cause.** Calls could omit the addressing header on an endpoint name, so both requests had the same bytes.

**Failed attempts.** Version 3 recognized S3 clients by their user agents, and [version 4](../client-data-loss.md) required the header for DELETE and other PUTs. No rule can refuse one of two equal requests and serve the other.

**Fix.** Every call needs the signed header. The list of user agents is gone.

**Cost.** A script that left the header out gets a 400 that names it. Every released client and the console send it.

**Test.** `testS3RequestsNeverCallTheAPI`.
