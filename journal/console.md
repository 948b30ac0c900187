# Downloads and actions in the console

The console keeps a secret key in its origin, which also serves users' objects. So a stored page must never run there, and another site must never cause a request.

| Option for a download | Result |
| --- | --- |
| A signed `fetch` into a blob URL | Not built. It holds a 40 GB object in memory, and a blob URL has the console's origin |
| A service worker that signs | Not built. The key would outlive the tab |
| **A presigned URL, made at the click** | The browser streams it. It overrides the stored type, disposition and encoding, and the gateway sandboxes every presigned response |

A browser decodes a stored `Content-Encoding`, which would alter the bytes, so the URL asks for `identity`. It also resolves `..` in a path, so a key with a dot segment is sent with `%2F`.
A failed download shows no cause, so the page first requests the URL itself and drops the body. That costs a second GET in the access log.

Cancel and retry need no token against cross-site requests: there is no cookie, only a click starts them, and the page cannot be framed. A retry keeps its token until the reply, so a repeated click starts one job.

Listings come from S3 itself. `DOMParser` counts as an HTML sink under Trusted Types, so one policy passes text to it, for XML only. A JSON listing would have been a second implementation of the same operation.
