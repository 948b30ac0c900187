# Telling an API call from an S3 request

**Problem.** The gateway routed by path alone. With virtual-hosted addressing the path is the key, which is often a third party's
text: a presigned PUT of `_mobula/v1/grants` changed grants, and an administrator's DeleteObject deleted a user. Both APIs use the same signature.

| Option | Why it fails, or what it costs |
| --- | --- |
| Reserve keys under `_mobula/` | The gateway must still know that the request is an S3 request, and valid keys are refused. |
| Route by host | Without `--http-domain`, `a.b.example` may be a gateway or a bucket. Asking whether the bucket exists fails for a deleted bucket, and lets any user cut off the API by creating a bucket. It misses a path-style request for the bucket `_mobula`. |
| Another SigV4 service name, or another port | Complete, but breaks every script, also those on an IP address that were never at risk from a key. |
| **Chosen: a signed declaration, where the host leaves doubt** | One header, which no choice of bucket or key can produce. |

The header starts with `x-amz-`, because the gateway already refuses such a header unless it is signed, and curl signs them all.
Presigned URLs are never calls. What remains is an undeclared, header-signed request on the gateway's own name for the bucket `_mobula`:
the AWS SDKs are recognized by their headers, and any other client would need to take the bucket's name from a third party.

## The other places where text selected a route

| Place | Finding |
| --- | --- |
| A virtual-hosted request for a shared bucket, in an unknown domain | It was read as path style, so the key's first segment chose the bucket, and a PUT of an empty object created a bucket. Now refused. A user who grants a bucket named like the gateway can provoke that refusal; `--http-domain` ends it, and a refusal is safer than a misdirected write. |
| Names in the client's API paths | Creating the group `g/members/u` added a member. Names are now escaped. |
| Dot segments and `%2F` in API paths | The mux redirected to the cleaned path, and one signature covered two routes. Now refused. |
| Probes and the console | They answered unsigned requests on a bucket's host, which held no data. They no longer do, and a query string no longer hides them. |
| Metric labels | They come from the routing tables only. |
| Asset and sidecar names, suffixes | A suffix has no slash, and the sandbox renames `.`, `..` and empty names. No change. |
| Output keys | The input's key is appended as opaque text. Only a download makes it a path, through `os.Root`. |
