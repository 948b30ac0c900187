# N868, E14, E31: the documents contradicted each other

**Found by** a model that listed the manual's promises.

**Symptom.** Fifteen statements had an exception on another page, such as the witness that "holds no object bytes" but has the smallest job outputs. Five entries of this journal described fixed bugs as open.

**Fix.** Each statement now names its exception. Those whose exception is a bug (N313, N661) are in the known issues, and N770 and K36 were fixed.

**Test.** `TestKnownIssuesAgreeWithTheirTests` ties the known issues to the README and to the tests. No test compares prose.
