# N263: the JSON API replaced bytes that are not UTF-8

**Found by** a model tester of the clients.

**Symptom.** A Latin-1 script submitted `grep -c M\xfcller` with curl. The job searched for U+FFFD instead, and succeeded with a count of 0.

**Cause.** `encoding/json` replaces invalid bytes without an error. It does the same to an unpaired surrogate, which is how Python escapes such a byte of an argument or a file name. Only the Go client checked.

**Fix.** Every body passes a validator for each of the two.

**Cost.** Two more passes over a body.

**Test.** `TestRejectsBadRequests`.
