# N264: the JSON API ignored a query parameter with a semicolon

**Found by** a model tester of the clients, by reading. Only the Go test has shown it.

**Symptom.** The request ran as if the parameter were absent, so `DELETE grants?prefix=a;b/` would address the grant on the whole bucket.

**Cause.** The signature's parser takes an unescaped semicolon as data, but `URL.Query` drops the parameter.

**Fix.** The handler escapes semicolons first.

**Cost.** None.

**Test.** `TestRejectsBadRequests`.
