# N289: the Go client gave a slow call's error the status 400

**Found by** a model tester of the clients, as a lead. Only the Go test, with a mock gateway, has shown it.

**Symptom.** A copy or completion that failed after 12 s had the right `Code` but `Status` 400, so `IsNotFound` and a comparison with 412 were false.

**Cause.** Such an error arrives inside a 200, and the client derived a status only from the 5xx codes.

**Fix.** It also maps the codes of 403, 404 and 412 that these calls can return.

**Cost.** None.

**Test.** `TestErrorInsideStatus200HasTheStatusOfItsCode`.
