# N889: htslib programs exit 0 after a refused upload, without a proxy (open)

**Found by** a model tester of the clients.

**Symptom.** `samtools addreplacerg` and `bcftools view` 1.16 exit with 0 although a quota refused their object. This widens K10c and [N253](n253-samtools-misses-a-failed-upload.md).

**Cause.** htslib sends the last part and the completion when the file is closed, and these programs appear to ignore that call's result.

**No fix in the gateway.** The only earlier request is CreateMultipartUpload, which has no size. Refusing it when the quota is exceeded would almost never apply, because refused writes keep the usage below the quota;
in the reproduction it is 0. Refusing it when less than a part is free would stop small uploads that fit. docs/clients.md says to write a file, or to use `mobula put`.

**Test.** `TestKnownBugHtslibIgnoresARefusedUpload`.
