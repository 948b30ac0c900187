# Clients that could destroy or misread data

Every reply in these cases was right by Mobula's own promises. The loss came from what a client did with it.

## A dead producer ([K10](bugs/k10-truncated-stream-upload.md))

A pipe ends in the same way after success and failure. Version 3 decoded the stream and refused truncated gzip, which missed all text, and any compressor behind the dead stage.
That check is deleted. Now `cp` from a pipe creates only new keys unless it has `--overwrite`, by `If-None-Match`, so a key that appears during the upload is safe too.
`mobula put` is the producer's parent, and so knows its status. A named pipe or `<(...)` follows the rule of `-`, since it has the same fault.

## A move onto itself (N363)

`s3cmd mv` sends `x-amz-storage-class: STANDARD`, which counted as a change, and deletes the source afterwards. The rule now compares the copy with its source: the storage class, the same tags and the same checksum algorithm are no change.
Replacing the metadata with equal values stays allowed, because S3 allows it and users touch objects in that way.

## Error documents and conditions (N364, N365, N366)

smart_open reads `ActualObjectSize` from a 416. The other errors now carry S3's further elements too, such as `ServerTime`, `PartNumber` and `MinSizeAllowed`. The echo of the canonical request in `SignatureDoesNotMatch` is left out.
One function removed `W/` from every ETag, so `If-Match`, `If-Range`, a copy's source condition and a batch deletion all compared weakly. Only `If-None-Match` does now.
A step that the client's disconnection has cancelled blames the node that it waited for. The handler replaces any such error, which covers all steps at once.

## rclone and an overwrite ([N312](bugs/n312-downloads-mix-two-versions.md))

rclone checks a download against the MD5 of its last reply, which a multipart object lacks. So the *new* version must have an MD5 from its first second on.

| Design | Why not |
| --- | --- |
| Compute it in the completion | A minute for 40 GB, for every uploader |
| Compute it in the background, and store it | A second MD5 over every large upload, and none in the first minute, which is when the overwrite is met |
| Compute it for any range that rclone asks for | `rclone mount` would read a whole archived run to serve one region |
| Compute it for rclone's ranges of a version under an hour old (chosen) | |

The first such range waits for one read of the object on each gateway; nobody else pays. The digest stays in a bounded cache, so no format changed. The user agent only decides who gets a true header, so a wrong guess costs time and never an answer.
Without it, the test's file has both versions; with it, rclone fetches the object again. s5cmd checks nothing, so no server can help it.

## The bucket `_mobula` ([K36](bugs/k36-reserved-bucket-reaches-api.md))

Requiring the addressing header on all calls would break each program that follows the released page on the API. It is now required where an S3 request could change something: for DELETE, and for a PUT without a JSON content type.
No S3 operation is a POST to a plain key. A GET stays ambiguous, and returns only what its signer may read.
