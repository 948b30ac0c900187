# E24: the Python client waited 10 minutes for a paused gateway

**Found by** reading; the manual stated it.

**Cause.** A submission or a stream may be silent for minutes while its gateway works, so its socket had a timeout of 620 s, and nothing told work from a pause.

**Fix.** The Go client's rule. After each second without progress, the request asks the gateway's health endpoint. It leaves a gateway that ignores this for 3 s while another answers, or for 20 s otherwise.
A refused connection counts as an answer, since a draining gateway still finishes its requests.

| Option | Verdict |
| --- | --- |
| A thread that shuts the socket down | Rejected by reading. It races with the close, and `SSLSocket.shutdown` drops the TLS layer, so the reader could get ciphertext |
| Catch the timeout above `http.client` | A buffered reader is unusable after a timeout |
| **Repeat `send` and `recv_into` below `http.client`** | No thread. It also covers a request that is too large for the socket's buffers |

**Cost.** One small request for each second of a wait.

**Tests.** `test_submission_leaves_a_paused_gateway`, `test_stream_ends_if_the_only_gateway_is_paused` and `test_gateway_that_answers_health_checks_keeps_its_request`.
