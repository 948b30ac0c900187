# The S3 gateway

All figures are from one shared 32-vCPU EPYC virtual machine. The microbenchmarks ran three times at a load
average near 5. The profiles ran at a load average above 150, so only their proportions mean anything.

## Closed tables instead of a router

Other S3 clones have lost data because an unimplemented `PUT ?tagging` fell through to PutObject. A list of
unsupported subresources would fix the known cases and fail again with the next SDK release: the current Go SDK
already has `x-amz-rename-source` and `x-amz-write-offset-bytes`, and ignoring either would overwrite an object
with the wrong bytes. So each operation lists the query parameters and conditions that it evaluates, one table lists
the `x-amz-*` headers, and everything else is a 501. The cost is that a harmless new header breaks a client until it is
added. AWS CLI 2.36, boto3 1.43, rclone, s5cmd and samtools 1.16 sent none that was missing.

## Signature verification

`BenchmarkVerify`, for a PUT with the SDK's usual headers:

| Option | Time | Allocations |
| --- | --- | --- |
| Sign the request again with the SDK's signer (the signing alone) | 17.2 to 18.2 µs | 52 |
| Own canonical request, key derived for each request | 15.3 to 16.5 µs | 47 |
| Own canonical request, cached key and pooled HMAC (chosen) | 2.7 to 3.4 µs | 0 |

The SDK's signer is the reference in the tests instead. A signed chunk is passed on before its signature is checked, which keeps
memory constant whatever chunk size a client chooses. That is safe because nothing commits before the end of the body.
A reader that stops at the declared size never sees `io.EOF`, so the read of the last byte also verifies the body.

## XML responses

`BenchmarkEncodeListing`, 1,000 keys: `encoding/xml` took 3.6 to 4.8 ms and 4,019 allocations, a third of the 13 ms that a
whole LIST may take. Appending to a pooled buffer takes 0.22 to 0.27 ms and one allocation. `encoding/xml` also replaces
control characters with U+FFFD, so a listing would name a different key. Requests are still parsed with `encoding/xml`.

## Virtual-hosted requests without configuration

`runs.example.org` may be a bucket or the gateway itself. These options were reasoned, not tried:

- *The first label, if such a bucket exists.* Any user could create a bucket named like the gateway and redirect
  everyone's path-style requests.
- *Configured domains only.* Exact, but SDKs and htslib choose virtual hosts by default, so a new installation would fail.
- *The first labels, if the caller owns such a bucket* (chosen, when `--http-domain` is not set). Nobody can affect another
  user. A request that could mean two of the caller's buckets is refused, and so is the creation of a bucket named like the endpoint.
  One error remains: a virtual-hosted request for a bucket that does not exist is read as path style.

## Statuses that clients act on

- A GET sends its status with the first body byte, so an unreadable object is a 503 and not a 200 that breaks off.
- Keep-alive whitespace commits a reply to status 200. It starts after 12 s, later than any 503 for an unavailable cluster.
- DeleteObjects could report a timeout for each key inside a 200, but scripts rarely read that list. It answers 503.
- Small requests are bounded by count and large ones by a separate byte budget, so downloads cannot starve 4 KB writes.
  The budget's 4 MiB for a stream is an estimate.

## Where a gateway's CPU goes

One gateway's profile under 4 KB requests, 4,000 a second over the cluster (about 190 samples each):

| | PUT | GET |
| --- | --- | --- |
| Go scheduler | 29% | 21% |
| `write` and `read` system calls, HTTP and RPC | 23% | 27% |
| The handler, with package object and its clients | 11% | 24% |
| of which signature verification | 1% | 3% |

A 4 KB GET needs two `write` calls, because header and body exceed the fixed 4,096-byte buffer of `net/http`. The one made from inside
the handler is about 9% of the profile. A listener that coalesces them has not been tried.

## Other clients and ceph/s3-tests

A wrong guess: that only boto3 still presigns with Signature Version 2. conda-forge's AWS CLI 2.36 does it too in `us-east-1`.
With the region `mobula` or `us-east-2`, or with the setting that the error names, its URL works.

`test_s3.py` and `test_headers.py` of ceph/s3-tests, less most tests of ACLs, policies, versioning, encryption and the other
absent features, leave 353 tests, of which 239 pass. The first run found three wrong error codes, which were fixed. Of the 114 failures:

| Count | Cause |
| --- | --- |
| 86 | A 501, mostly from ACLs, object lock or versioning in the test's setup |
| 6 | Checksums of single parts are not kept after completion |
| 5 | The test tries to remove a header, and boto3 adds it again |
| 1 | Interference between tests that ran in parallel |
| 16 | Other differences, left as they are: 409 for creating one's own bucket again, 416 for a missing part number, 404 for `If-Match` on deleting an absent key, a repeated part number, the encoded `Prefix` of ListObjects, and date, `Expect`, region, anonymous and non-ASCII cases |

## Whole seconds in listings

The AWS CLI gives a download the listed time cut to seconds, and `--exact-timestamps` compares that with the listing, so milliseconds made every sync
download everything. Rounding up would hide a change made to a local file just after its upload. Rounding down only repeats the upload
of a file that was written in the second of its first upload, so listings round down, as HEAD always did. Listings of versions keep milliseconds, which `restore --before` needs.
