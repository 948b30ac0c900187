# N130: `lane[12]/s[1].fq` omitted `lane1/s[1].fq`

**Found by** a model tester of jobs and clients, by reading.

**Symptom.** The job read `lane1/s1.fq`, and silently left out the file with brackets in its name.

**Cause.** The check of K19 skipped patterns without `*` or `?`, and read either all brackets or none as literal.

**Fix.** It covers every pattern, and also reads each class alone as literal. A pattern with several classes costs one more listing for each, within the same limit of 100,000 keys.

**Test.** `TestStoredBracketsBesideAClassAreAmbiguous`.
